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
The four untried ideas above remain open: arrays are now reused only within a task.

## Wrong guesses

- "Branch-free scalar loops are close to the limit." They were ten times slower than a compress instruction.
- "Checksums take 3% and `selectBetween` up to 11%." The profiler attributed inlined neighbors and copy stubs to them; the
  kernel takes 0.06 ns per row alone.
- "The L3 cache holds a 25 MB join table." It is shared by all cores, and random access slowed already at 8 MB.
- "The birthday test detects a table that will outgrow the cache." Keys from a sliding window revisit recent groups often
  enough to pass it. The sign of such keys is that the oldest groups get no more hits.
- "Copying exchange pages is a large cost." The copies in Java take under 2% of the profile, and socket writes 4%.
- "`selectNegative` takes 7%." Without `-XX:+DebugNonSafepoints` the profiler charges a loop's misses to the next call.
