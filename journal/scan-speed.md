# Bring scans near the memory rate of one core

## Problem and evidence

After [clustering](clustering.md), scans took 1.5 CPU seconds of a cold sample of 400 queries of the full close, or about 22 s
for the trace. The whole close has about 130 s at its goal.

One core of this machine copies a mapped file at 9 to 11 GB/s, with or without a CRC-32C of the copy. So the roofline is
0.1 ns per stored byte, and checksums are not what separates a scan from it. A typical scan of four columns of
`charge_lines` read 14 bytes per row in 2.0 ns.

## Options

`ScanBenchmark` scans 16.8 million rows on one thread. Cells are nanoseconds per row. `narrow` reads three small columns,
`wide` a 38-bit id, `quarter` three columns of a quarter of the rows, and `sparse` five columns of 0.5%.

| Change | Commit | Gain by itself | Machine |
| --- | --- | --- | --- |
| Pack by bits, with one permutation and shift per vector | 270a77d | `wide` 0.96 to 0.80, `quarter` 3.61 to 3.33, `sparse` 3.57 to 3.05, but `narrow` 1.17 to 1.25; files 581 to 476 MiB | Idle, medians of three alternating runs |
| Copy selected text in fixed 64-byte steps, without a branch on its length | 9b5e27e | A quarter of a text column: 6.5 to 3.5 | Busy, one run each |
| Copy up to 32,000 bytes of consecutive blocks at once | 5ae6e79 | `narrow` 1.02 to 0.82, `quarter` 2.27 to 1.72. With 12,000 bytes 0.85 and 1.83; with 100,000, 0.83 and 1.72 | Busy, medians of three concurrent runs |
| Touch every 64th, 512th or 2,048th byte of all columns before decoding a block | Not kept | None: 12.2 and 11.4 ms without it, 19.0, 13.0 and 12.2 with it | Busy |

The next changes are in 2458820. Each speeds up other statements, so each row is one change. They are CPU milliseconds for
2 million rows, the least of eight runs on the busy machine, where unchanged statements varied by up to 2.5 times.

| Change | Statement | Before | After |
| --- | --- | --- | --- |
| Dictionaries from 4 rows per value and up to 512 KiB, instead of 8 and 128 KiB | Group by 20,000 texts | 92 | 12 |
| | The same for 15 rows | 0.7 | 2.0 |
| A hash table for long `IN` lists, instead of a binary search | 5,000 texts | 557 | 47 |
| | 5,000 sparse integers | 118 | 18 |
| `IS NOT NULL` from the lengths | `remark`, 6 million rows | 132 | 3.6 |

The hash probe still mispredicted. A join's bitmap filter before it took 200 integers over 2.9 million rows from 19.1 to 6.4 ms.

## Decision

All but the early touch stay. In a warm sample of 600 queries, before 2458820, scans took 1.0 CPU second, about 10 s for the
trace and 7.5% of the worker. Copying and checksums were 40% of that, and the rest was flat. Concurrent scans therefore share
nothing: they could save only the copy, and their filters differ.

Bit packing costs processors without 256-bit vectors, which unpack in scalar code: `narrow` takes 2.7 ns with
`-XX:MaxVectorSize=16` (3.8 with one load per field), 1.15 with AVX2 and 0.69 with AVX-512. Text is not compressed, because a decoder would be slower
than the copy.

A table of 7,000 segments of 50 rows costs 0.7 µs for each segment that a date filter excludes, and 1.3 to 3.7 µs for each
that is aggregated, mostly in cache misses on metadata. That was left alone.

## Loading

In a `COPY` of the full close's 20 million rows, a fifth of the coordinator's time went to 19-digit keys, which took a
regular expression. One quoted field also sent its whole record through two byte loops. With both fixed (398f747) the
coordinator used 9.5 instead of 20.3 CPU seconds, in one run each, while the unchanged worker went from 16.6 to 13.9.

With sorting and indexes, loading is as fast as before, within the noise. These are thousands of rows per second and core for
month-end at scale 3 and seed 81733: 62.5 million rows, a new default cluster, 16 cores of an idle machine, alternating runs.
The host delayed the first run of 0.2.0. Most of these rows arrive in key order. 250 is required, and the goal of 1,000 is missed.

| Version | CSV through 12 `COPY` connections | Parquet, one `gangway load` per table | MiB on all nodes |
| --- | --- | --- | --- |
| 0.2.0 | 188 / 374 / 292 | 235 / 313 / 276 | 5,916 |
| 80b625e | 337 / 355 / 380 | 299 / 317 / 325 | 4,620 to 4,769 |

In a profile of the full close's load, a worker spent 24% in garbage collection, 13% in the compiler and about 20% in copying
rows to their shards and into their order.

## The second pass

Month-end was 21% slower in 0.3.0 than in 0.2.0, and `ExtentReader.loadBlock` was new in its profile. It is only the old copy and checksum under a
new name. These are shares of the workers' samples in one warm close each, at scale 1 on an otherwise idle 8-core AMD EPYC (family 26) guest:

| Close | Version | Samples in storage | In expressions |
| --- | --- | --- | --- |
| Month-end | 0.2.0 | 18.5% | 4.4% |
| | 0.3.0 | 17.8% | 5.2% |
| | daebf674 | 14.8% | 4.2% |
| Full close | 0.3.0 | 13,260 of 178,555 | 10,489 |
| | After this pass, with other work on operators | 11,820 of 141,304 | 7,637 |

The guest's speed drifts by up to a factor of 1.8, so the unchanged checksum loop is the unit: it had 1,973 and 1,899 samples. By that, the full close's storage
got 7% cheaper and its [expressions](finance-expressions.md) 24%. **Together that is only 2% of the workers' CPU time.**

Little more is possible without reading fewer bytes. Copying and checksums are about half of storage's time. At 10 GB/s and 3.5 GHz, the limit for `wide` is
1.7 cycles per value, and it takes 2.1. `narrow` takes 0.9 per value. `quarter` takes 6.6 per scanned row to decode, filter and compact its three columns.

| Change | Commit | Gain by itself |
| --- | --- | --- |
| A row group's block metadata in one array of longs, instead of linked objects | daebf674 | Its cache misses, from 1.7 to 1.0% of month-end |
| Prefetching the linked objects instead | Not kept | From 1.7 to 1.3% |
| Small batches of a selective scan are combined, and very sparse rows read only their pages | 376452ab | Not measured apart; see [lookups](clustering.md#against-020) |
| Segments written 2 MiB at a time, so that the page cache maps huge pages | 6eced669, removed in 8e2b1829 | `narrow` 0.77 to 0.57, `wide` 0.60 to 0.45, `quarter` 1.90 to 1.39, `sparse` 2.94 to 2.25, in one concurrent run |

Huge pages then ran on two of a cluster's four workers during month-end. Those had 438 and 369 samples in the copy, against 529 and 438, but
1,635 and 1,532 in all of storage, against 1,662 and 1,561. Two percent of the scans did not pay for write buffers outside any query's memory limit.

Not built: decoding other columns only after a filter that the scan cannot evaluate, dictionaries for integers, and 16-byte UUIDs.

## Wrong guesses

- Half the bytes were expected to take half the time. A block of 1 KiB ends before the hardware prefetcher is up to speed, so
  narrow columns got slower until several blocks were copied together.
- A scalar loop over 8-byte values was 44% of the first profile of scans, and 2% once the JVM was warm.
- Scans were blamed for month-end's loss in 0.3.0. Their share had not grown.
- A branch-free comparison of `LIKE`'s suffix took 1.9% of month-end instead of 0.7%. It now takes 0.6%.
