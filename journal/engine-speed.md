# Reduce the workers' CPU time on month-end

## Problem and evidence

Three giant templates, 2% of the queries, take about two thirds of the workers' CPU time. All figures are for scale 1 on
4 workers, on 32 virtual cores of an AMD EPYC with AVX-512 that other work kept at load averages of 25 to 250. They are
therefore CPU time, not wall time, and single runs vary by 10 to 20%. Every run used the same seed.

## Roofline

Unit costs measured under that load: sequential memory 8 to 15 GB/s; a vector pass 0.03 to 0.13 ns per row; a scalar
gather or update in cache 0.5 to 1.5 ns; a random access outside the cache 4 to 12 ns with overlapping misses. The limits
are estimates from these costs and each plan's bytes and passes, and exclude messages.

| Template | Rows (millions) | Limit (ms) | Before (ms) | After (ms) |
|---|---|---|---|---|
| Six narrow ones, `charge_audit` | under 0.1 | under 0.3 | 1.1 to 2.6 | 1.2 to 2.7 |
| `receivables_aging` | 0.3 | 2 | 10.5 | 8.2 |
| `top_debtors` | 0.4 | 2 | 8.6 | 7.3 |
| `monthly_billing` | 0.2 | 2 | 8.4 | 7.7 |
| `revenue_by_charge_type` | 2.5 | 18 | 66 | 37 |
| `late_deliveries` | 1.3 | 15 | 39 | 33 |
| `revenue_by_lane` | 1.7 | 7 | 25 | 23 |
| `depot_delays` | 2.5 | 15 | 34 | 32 |
| `carrier_delays` | 10 | 150 | 836 | 474 |
| `scan_count_histogram` | 6.4 | 170 | 977 | 648 |
| `customer_revenue` | 9.6 | 85 | 441 | 323 |

## Options

The whole trace, alternating, with only `columnar`, `storage` and `engine` changed. CPU seconds of all workers without
their compiler threads; all answers were right. The compilers add about 70 s to a first replay before, and 80 to 85 s after.

| Version | First replay after a restart | Second replay |
|---|---|---|
| Before (63759ab) | 163, 169, 168 | 111, 120, 114 |
| After (c0796a2) | 143, 144, 134 | 88, 89, 82 |
| After, with the vector loops disabled | 193 | 137 |

| Change | Its own effect (single runs) |
|---|---|
| Vector API for selection and decoding, with one overflow check per batch in sums | Selection 1.26 to 0.12 ns per row, sums 1.37 to 0.59; `revenue_by_charge_type` 66 to 38 ms |
| Build columns packed by row | `carrier_delays` 653 to 517 ms |
| Bitmap probe as three loops, two of them vectorized | 3.08 to 0.74 ns per row in a microbenchmark; 1.46 with 64-bit intermediates |
| Key quotients and presized tables in aggregation partitions | Spilled aggregation of 10 million dense keys 133 to 49 ns per row; `scan_count_histogram` within noise |
| Shards scanned in step, four blocks at a time | No gain above the noise; kept for its smaller morsels |
| Hash filter for selective joins; identity dictionary codes; one allocation per exchange message | Not measured alone |
| Huge pages; no inlining of vector loops; `-XX:InlineSmallCode=600` | No warm gain above the noise; huge pages raised system time on a cold replay from 30 to 73 s. Not adopted here |

## Decision

Keep the code changes. The cost is an incubating API, and a scalar fallback that is slower than the code it replaced (137
against 114 s), which affects processors without 256-bit vectors, such as most ARM machines.

The larger templates remain 2 to 4 times above their limits, and no method has more than 5% of the profile. Not yet tried:

- Reuse large arrays across queries. One worker allocated 17 GB per replay: 3.8 GB of buffered rows, 6 GB of growing group
  tables and 3.8 GB of exchange copies.
- Use fewer drivers under load. With one thread per worker the giants cost 13 to 24% less.
- Join co-located tables shard by shard, so that each table fits in the L2 cache.
- Give scans the build side's bitmap, so that other columns are decoded for matching rows only.

## Second round: write less new memory

A profile gave about 30% of the time to random accesses in join and group tables and their growth, and 6% to garbage
collection. Two workers of one cluster ran the old code and two the new, so both saw the same load (average 90 to 350).
The table shows mean CPU seconds per worker: the first replay after a restart, then three more. All answers were right.

| New code on | Old, all threads | New, all threads | Old, carrier threads | New, carrier threads |
|---|---|---|---|---|
| Workers 0 and 3, without the string change | 46.3; 22.9, 20.4, 23.2 | 40.9; 19.9, 16.9, 17.5 | 29.8; 18.4, 17.1, 17.1 | 26.0; 16.2, 14.6, 15.2 |
| Workers 1 and 2 | 43.3; 21.1, 19.7, 19.2 | 42.7; 19.7, 17.9, 17.6 | 27.6; 17.0, 16.4, 16.5 | 27.1; 16.0, 15.7, 15.7 |

The warm gain is 13% of all threads' time (18% and 8% in the two arrangements), and 9% of the carriers'.

| Change | Its own effect |
|---|---|
| Build integers packed on arrival, with their range measured in the same pass | Dense self-join of 1 and 10 million rows: 48 to 33 and 57 to 47 ns per row (single runs) |
| A probe batch prefetches a narrow range of build rows in address order | Reading build rows 5.8 to 3.8% of the profile; within the noise of a whole replay |
| A single driver partitions rows whose keys move through a wide range | `scan_count_histogram` 5.3 to 4.8 s per worker (means of four runs, with the next change on both sides) |
| Partitions hold encoded batches, and a driver reuses one group table | Not measured alone on month-end. It **costs** time where values do not narrow: at 10 million rows `count(DISTINCT)` went from 81 to 93 ns per row and `rank` from 101 to 113, and `rank` of 1 million from 52 to 90 (single runs). Kept for the smaller memory footprint |
| `LIKE` compares the first and last word before it matches; fixed-length text skips its lengths | `LIKE` 3.0 to about 1.5% of the profile |
| Strings are hashed, prefetched and interned in three loops | 35 to 26 ns per row for 100 distinct strings, 366 to 244 for a million (two runs each) |
| The same prefetch for group slots and aggregate states | No gain on any giant template. Dropped before a commit |

Spilled operators varied from 41% faster to 64% slower in these single runs, and need a measurement on an idle machine.

## Third round: fewer scalar passes and cache misses

The base is 0.1.0 (`d0da908`), on an EPYC guest of family 26 at load averages of 25 to 170.

### Roofline

Unit costs on one virtual core of that busy machine: 0.55 to 0.8 ns per row for a scalar gather or update in cache, 0.1 ns
for a vector pass, 0.2 ns to compress longs, 4 to 8 GB/s from mapped segments, and about 0.8 ns per byte through a loopback
socket. The limits are estimates from these and each plan's passes, with no cache miss and no task start.

| Template | Stored MB | Intermediate MB | Join and group probes (millions) | Rows shuffled (millions) | Limit (CPU ms) | `d0da908` | `34e68f8` |
|---|---|---|---|---|---|---|---|
| `revenue_by_charge_type` | 25 | | 2.5 | | 14 | 25 | 23 |
| `late_deliveries` | 14 | | 2.3 | | 8 | 22 | 19 |
| `revenue_by_lane` | 11 | | 0.8 | | 4 | 12 | 14 |
| `depot_delays` | 33 | | 1.3 | | 10 | 19 | 18 |
| `carrier_delays` | 74 | 190 | 12 | 6.4 | 120 | 282 | 217 |
| `scan_count_histogram` | 90 | 110 | 9.4 | 6.4 | 105 | 396 | 225 |
| `customer_revenue` | 71 | 64 | 13 | 0.5 | 60 | 194 | 180 |

The two measured columns are from different minutes, and the load moved such figures by up to 50%; the next table has the
controlled comparisons. The limits sum to about 18 CPU seconds per replay, a third of the measured
time. In a profile of the trace, scans take 23% (half of it the copy from the page cache), grouping 22%, joins 13%,
sockets and messages 10%, task starts and scheduling 9%, routing and page codecs 9%, and no kernel of ours more than 3%.

### Total

0.1.0 against the tree of `c268c1e`, alternating on 16 cores of an idle guest of the same kind, with the reference generator
and client, seed 81127, and data that 0.1.0 had loaded. That tree also has scheduling changes, and in some workers a kernel
that the JIT compiler had not vectorized (fixed in `d7731d7`). All month-end answers were right.

| Measure | 0.1.0 | `c268c1e` | DuckDB, 16 threads |
|---|---|---|---|
| Month-end, first replay (s) | 10.7 / 9.8 / 10.9 | 9.0 / 10.7 / 10.5 | |
| Third replay (s) | 5.43 / 5.92 / 5.43 | 4.31 / 5.02 / 4.65 | |
| Its p99 (s) | 3.38 / 3.76 / 3.44 | 2.48 / 3.00 / 2.74 | |
| Its CPU time on the workers (s) | 65 / 71 / 65 | 50 / 58 / 54 | |
| Peak resident memory of a worker (GB) | 4.8 / 4.7 / 4.8 | 4.6 / 4.6 / 4.7 | |
| TPC-H at scale factor 10, geometric mean of a warm stream (ms) | 77 / 91 / 88 | 58 / 62 / 59 | 106 / 122 / 112 |
| Its query 15, the only one that became slower (ms) | 62 / 69 / 70 | 71 / 88 / 79 | 54 / 62 / 57 |

### Each lever alone

A temporary build could disable one lever at run time. It was disabled on two of the four workers and then on the other
two, so that both sides saw the same load and data; for the two marked with an asterisk, the whole cluster alternated.
Cells are the workers' CPU ms per query in two runs. H is TPC-H at scale factor 3.

| Lever | Query | Without | With |
|---|---|---|---|
| **New:** key slices (`607caea`, `db496f4`) | `scan_count_histogram` | 557, 533 | 405, 383 |
| | H18 | 1,145, 890 | 488, 360 |
| **New:** key bitmaps in scans (`3f27664`) | H9 | 1,031, 992 | 499, 460 |
| | H17 | 424, 398 | 183, 185 |
| | `revenue_by_lane` | 23.0, 21.5 | 23.6, 21.9 |
| **New:** grouping by the first key (`34e68f8`) | `customer_revenue` | 280, 283 | 243, 258 |
| | H10 | 497, 457 | 352, 345 |
| **New:** bit-packed pages (`a9bb167`)* | `scan_count_histogram` | 367, 364 | 350, 319 |
| | `carrier_delays` | 364, 462 | 364, 343 |
| **New:** partitioned join tables (`15b590d`; its parent has one table) | 8 with 4 million rows on 40-bit keys | 1,629, 1,679 | 1,127, 1,258 |
| Prefetching by batch, partly new (`330c32c`) | 8 million rows by 250,000 strings | 3,754, 3,244 | 2,298, 2,153 |
| | `carrier_delays` | 350, 374 | 335, 350 |
| | `customer_revenue` | 241, 259 | 251, 258 |
| Dictionaries kept after the scan | `revenue_by_charge_type` | 251, 249 | 36, 36 |
| 64-bit decimal arithmetic | The same | 416, 455 | 43, 30 |
| Scratch arrays reused between batches | The same | 66, 66 | 36, 36 |
| Array-indexed group tables | The same | 38, 37 | 34, 33 |
| | `customer_revenue` | 299, 300 | 234, 240 |
| Join keys ranked in a bitmap | `carrier_delays` | 881, 918 | 355, 382 |
| Runtime filters of any kind | `revenue_by_lane` | 42, 42 | 22, 21 |
| Decoding only the selected rows | `depot_delays` | 29, 30 | 26, 26 |
| Vectors sized to the work | `shipment_lookup`, not yet compiled | 2.1, 2.0 | 1.8, 1.8 |
| Aggregation below joins* | `customer_revenue` | 954, 920 | 259, 242 |
| | `carrier_delays` | 335, 316 | 343, 350 |

Three commits were compared only with two workers on each build, without the exchange of roles. Equal builds differed by
up to 15% in that arrangement, so these gains are uncertain.

| Commit | Change in CPU time, two runs |
|---|---|
| Selection bitmaps in operators (`93266ee`) | -8 to -10% on each giant, -17% on `late_deliveries` |
| Join build without staging, and with a parallel payload (`a198dde`) | -5% on `carrier_delays`, -9 and 0% on `customer_revenue` |
| Permute lookups and row-group zone maps (`3f5144a`) | -7% on `revenue_by_charge_type`, -5% on the two shuffles, +8% on `revenue_by_lane` |

### Tried or priced, and not adopted

| Idea | Evidence |
|---|---|
| Touch a morsel's mapped pages before copying its blocks | 4.7 against 4.3 GB/s for 2 KiB blocks, and 7.4 against 6.7 for 8 KiB, within the noise of the microbenchmark |
| A young generation of 400 or 1,000 MB | Peak resident memory 3.7 and 3.2 GB instead of 4.8, for 13 to 15% more CPU time (one worker each) |
| Pairs of short duplicate runs written without a branch | No gain: the loop waited for the key offsets, which are now gathered first |
| Vector compression for each of four receivers | 0.84 ns per value against 0.57 for one scalar gather |
| Arrays reused between queries | Not built. Collection takes under 1 s of a warm replay's 50 to 70, and a reused array is as cold as a new one |
| Hash tables of replicated tables shared between queries | Not built. No build step reaches 2% of `late_deliveries`, the template that would gain most |
| Runtime filters across exchanges | Not built. Over 90% of the shuffled rows of `carrier_delays` match, and in TPC-H at scale factor 3 only query 22 shuffles a large input to a selective join |
| Co-located joins shard by shard | Not built. A shard's keys span the whole range, so its rank bitmap is no smaller, and the join's misses are about 5% of `customer_revenue` |

The largest remaining distance is in cache misses. `customer_revenue` spends 30% of its time on three arrays of 100,000
groups, which one array of state rows would reduce to one miss per row.

### Other workloads

In CPU time, 0.1.0 was behind DuckDB on TPC-H queries 17, 18 and 22, and on ten of the 103 TPC-DS queries. Nine of those
(4, 23, 24, 39, 47 and 57, with their variants) read a `WITH` query several times, and Gangway computes it for each
reference because its stages form a tree. Grouping by many distinct strings also remains about 1.7 times as expensive.

## Wrong guesses

- "Branch-free scalar loops are close to the limit." They were ten times slower than a compress instruction.
- "Checksums take 3% and `selectBetween` up to 11%." The profiler attributed inlined neighbors and copy stubs to them; the
  kernel takes 0.06 ns per row alone.
- "The L3 cache holds a 25 MB join table." It is shared by all cores, and random access slowed already at 8 MB.
- "The birthday test detects a table that will outgrow the cache." Keys from a sliding window revisit recent groups often
  enough to pass it. The sign of such keys is that the oldest groups get no more hits.
- "Copying exchange pages is a large cost." The copies in Java take under 2% of the profile, and socket writes 4%.
- "`selectNegative` takes 7%." Without `-XX:+DebugNonSafepoints` the profiler charges a loop's misses to the next call.
- "The JIT compiler vectorizes a minimum of ints as it does one of longs." It took 0.9 ns per row, more than the prefetch
  that it served saved.
- "Holding back a few batches is harmless." Encoding them turned a dictionary of 100,000 names into plain strings, and
  `customer_revenue` lost 5%. Only fixed-size input is held back.
- "Keys in load order give narrow batches." From scale 2 the reference loader interleaves several files, about a quarter of
  the batches joined two distant runs, and no slices were formed. Such batches are now split.
- "A generous reservation for a join costs nothing." At 128 bytes per row, one `carrier_delays` at scale 10 reserved a
  quarter of a worker's default quota.
