# Store one integer per row, and verify every read

## Problem and evidence

A trial before the design measured 266 to 368 million rows/s per core for narrow columns copied out of a mapped file into
arrays, 183 to 197 million for reading the mapping directly, and 11 to 17 million for Parquet. So the format is our own,
and scans copy. What remained open was NULLs, text, checksums and deletions.

## Options

The costs here are estimates; the rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Checksums | CRC-32C per block, on every read: about 0.05 ns per 2-byte value, since the copy has just loaded the block | Once per process: free, but a page that is read again from a failing disk would give a wrong answer |
| NULLs | The distance after the block's greatest | A bitmap: a second stream, and a second test in every filter |
| Text with many values | Lengths and a payload per block | Always a sorted dictionary: one filter path, but a random access per row and a sort per load |
| Timestamps | A common step per block, so whole seconds take 4 bytes | Plain frame of reference: 8 bytes once a block spans 36 minutes |
| Replication | Encode once and copy the bytes | Encode on each replica: three times the CPU, and row indexes could differ |
| Deletions | A bitmap in the deleting write's segment | Rewriting the segment: a one-row `DELETE` would cost a whole file |

## Decision

The chosen column. Identical, immutable files also made repair a file copy, and let a backup copy one catalog version
without a grant or snapshot isolation. The other design for backup, `COPY TO` in a repeatable-read transaction, would have
needed pinned versions and would have passed each whole table through a coordinator's spool.

## Wrong guesses

The first random test against a row-by-row filter failed 20 of 84 seeds, for two reasons. The NULL marker of a length
column was added to the text offsets as if it were a length. And `Arrays.binarySearch` was taken to return the first of
equal keys, which an `IN` list with duplicates refuted.
