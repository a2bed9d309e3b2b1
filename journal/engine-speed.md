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

## Wrong guesses

- "Branch-free scalar loops are close to the limit." They were ten times slower than a compress instruction.
- "Checksums take 3% and `selectBetween` up to 11%." The profiler attributed inlined neighbors and copy stubs to them; the
  kernel takes 0.06 ns per row alone.
- "The L3 cache holds a 25 MB join table." It is shared by all cores, and random access slowed already at 8 MB.
