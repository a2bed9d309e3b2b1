# Sort once, evaluate windows by batch, and limit ranks before sorting

## Problem and evidence

A window in 0.2.0 copied each row five times, evaluated it through boxed values, and used a segment tree for every aggregate.
A large sort sorted each row twice, the second time on one driver. The latest row of each key needed a full exchange and sort.
500 windows in one query each copied the results of all earlier ones, and took over 10 s for 10,000 rows.

The figures are the CPU time of four workers for one query at a time, in milliseconds, on four cores of a shared 32-core AMD
EPYC. `full_close.py` ran at scale 1, and the statements of `bin/benchmark features` at 2 million rows. The load average rose
from about 20 to 60 between the first and the later columns, and unchanged statements varied by up to 40%, so only larger
differences mean anything. The later columns also contain unrelated changes to scans, joins and expressions.

## Roofline

An estimate for rows of four 64-bit columns: three radix passes and two gathers in the L2 cache cost about 12 ns per row, a
hash partition pass 10 ns, and an exchange 20 ns. `running_sum` now takes about 100 ns per row and `depot_transfer_times` 180 to
290, on the loaded machine. Their profiles are flat: no method has over 7%.

## Options

Each change acts on its own statements. All are in bc5c92b.

| Change | Statement | Before | After |
|---|---|---|---|
| A heap of each partition's least key images drops rows before the exchange | `DISTINCT ON` over 6 million rows and 10,000 keys | 2,227 | 64 |
| | `row_number_filter` | 296 | 47 |
| | `latest_scans` | 40 | 11 |
| Frames split at a pivot into suffix aggregates and one running aggregate | `running_sum` | 579 | 207 |
| | `moving_frame` | 1,142 | 497 |
| `RANGE` offsets on unboxed keys, with the above | `range_frame` | 783 | 245 |
| Row indexes are sorted instead of rows, text partition keys are numbered, and `lag` gathers a batch | `lag` over 6 million rows, by the distribution key | 2,636 | 1,241 |
| | `depot_transfer_times` | 1,588 | 1,419 |
| Consecutive windows share one copy of the rows | 50 and 500 windows, elapsed | 250 and over 10,000 | 70 and 620 |
| One sort without a merge, which leaves runs outside `OFFSET` and `LIMIT` unsorted | `sort_by_text` | 1,513 | 698 |
| | `sort_by_double` | 296 | 139 |
| Least-significant-digit passes over one packed word, instead of most-significant-digit passes over a key and an index | `global_rank` | 166 | 176 |

Both sort statements read only their last ten rows, so they overstate the gain of a sort whose rows are all read. The noise hides the
gain of the last row: alternating with 0.2.0 on two workers, `global_rank` took 128 and 87. Reusing sort buffers between partitions (f6d95e8) and not reordering
columns that nothing reads each remove work, but neither could be told from the noise.

Not built:

- *Normalized keys of all columns at once.* Most later keys only break rare ties, and text would have to be ranked first. Sorting
  a key at a time within runs also yields the partition and peer boundaries.
- *Prefix sums.* They don't cover extrema, and subtracting floats changes answers.
- *A heap of rows per partition.* A heap of images needs no row storage and serves `rank` and `dense_rank` too. It prunes nothing if the
  first key has few values or is a wide numeric.
- *Merging the stored runs for a window on the distribution key.* The order is not guaranteed, so the sort only checks whether each
  run is already in order.

## Wrong guesses

- *Larger runs are always better.* A sort that outgrew 256 MiB wrote runs of that size, whose gathers of long strings miss the
  cache: `sort_by_several_keys` went from 2,451 to between 3,400 and 4,500. Rows that must be merged anyway are again cut into
  runs of 16 MiB (592f20a). One driver still does that merge, and alternating with 0.2.0 the statement takes 2,085 against 1,805,
  in the same elapsed time.
- *Evaluation dominates a window.* For `depot_transfer_times`, with two rows per partition, the exchange and the partition pass do.
