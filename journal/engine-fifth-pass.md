# Take less CPU time in small tasks, and in plans that the close does not have

## Problem and evidence

Four times DuckDB's speed on 32 cores needs a quarter less CPU time, and on 400 workers five templates use much of the drivers' time.

**This pass saved 2 to 3% of the drivers' time in the full close, not 25%.** With 16 workers, `network_activity` and `top_consignees` became 16 to 17% cheaper.
Other shapes gained more, through [their plans](aggregate-plans.md).

The third close on four workers, at scale 1 and seed 56011, had 115 s in the drivers and 140 s in the workers. It allocated 46 GB. DuckDB 1.5.1 ran one statement of each template on one thread, with other literals than the mean's.

| Template | % of the drivers' time | CPU (ms) | DuckDB (ms) |
|---|---|---|---|
| `network_activity` | 13 | 202 | 657 |
| `depot_transfer_times` | 12 | 570 | 1,075 |
| `underpriced_accounts` | 10 | 461 | 2,085 |
| `missing_delivery_scans` | 7 | 337 | 1,583 |
| `unbilled_consignments` | 6 | 96 | 188 |
| `top_consignees` | 6 | 281 | 1,631 |
| `transit_statistics` | 6 | 85 | 195 |

**The profile is flat.** The compilers had 5.3% of the workers' samples and the collector about 5.5%. The copy of stored bytes had 3.4% and `gatherLongs` 3.1% over all of its callers. No other method had 2%.
Encoded and received pages were 16% of the allocated bytes, and no other call path had over 5.2%.

## Method

Seven cores of a shared AMD EPYC ran 4 workers at scale 0.6, or 16 at scale 0.16. A task of the latter has about the rows of one on 1,000 workers at scale 4, but far fewer receivers, and no TLS.

Consecutive closes differ by 10% on this machine. So a test build chose each variant by the query's coordinator, and two coordinators ran the same statements at the same time, on the same workers.
A figure is the ratio of the tickets' CPU times, which omit the collector and the I/O threads. The answers of both variants were equal. Unchanged templates gave 0.98 to 1.06, and the sum of several 0.99 to 1.01.

| The whole trace, with all changes (CPU s) | Before | After | Ratio |
|---|---|---|---|
| 4 workers, seed 56213, 3,000 queries | 39.1 / 35.7 / 35.2 | 38.3 / 34.7 / 34.9 | 0.98 / 0.97 / 0.99 |
| 16 workers, seed 56011, 3,000 queries | 24.8 / 26.1 / 26.6 | 24.1 / 25.3 / 25.9 | 0.97 / 0.97 / 0.97 |
| Of which `network_activity` | 3.59 / 3.76 / 3.91 | 2.98 / 3.10 / 3.28 | 0.83 / 0.83 / 0.84 |
| Of which `top_consignees` | 1.13 / 1.22 / 1.24 | 0.97 / 1.02 / 1.03 | 0.87 / 0.84 / 0.83 |

No elapsed time was compared, because a gain of this size is within the spread of closes on a quiet machine.

## Each change's own gain

| Change | Workers | Measured on | Ratio |
|---|---|---|---|
| A `DISTINCT` set uses its strings' codes as ids, without a second index | 4 | `network_activity` | 0.95 |
| Nearly unique values are recognized after 4,096 rows, not 8,192 | 16 | `network_activity`; daily counts of ids | 0.91; 0.91 |
| | 4 | The same | 0.98; 0.91 |
| A large string table loads its strings before it compares them | 4 | Three groupings by 440,000 names | 0.97 to 0.99 |
| A comparison keys a dictionary that is larger than one batch | 4 | `depot_transfer_times` | 0.96 |
| An ordered index with repeated keys loads its ids before it stores them | 4 | Five joins on repeated ids | 0.97 to 0.99 |
| Join keys without gaps need no bitmap | 4 | `transit_statistics`, `overhead_allocation`, `haulier_accruals` | 0.94, 0.95, 0.97 |

The smaller of these are at the limit of the method.

Numerics beyond 18 digits, such as quotients, now reach double-double arithmetic and return from it without a division. `log` keeps the logarithm of 10. These are ns per call in three alternating runs of a
microbenchmark, with identical results. Those functions still take over ten times as long as DuckDB's, which computes doubles.

| Function | Before | After |
|---|---|---|
| `exp` of a quotient | 1,689 / 1,583 / 1,447 | 554 / 512 / 691 |
| `sqrt` of a quotient | 1,478 / 1,196 / 898 | 549 / 446 / 620 |
| `ln` of a quotient | 2,135 / 2,193 / 1,697 | 1,146 / 897 / 917 |
| `power(1 + quotient, 12)` | 2,334 / 2,292 / 2,108 | 1,592 / 1,287 / 1,655 |
| `log` of an amount | 813 / 903 / 743 | 518 / 522 / 405 |

## What lost

The code of these was a switch in a test build, and was not committed.

| Attempt | Result |
|---|---|
| Scratch arrays, hash slots and scan buffers of up to 256 KiB come from [the pool](array-pool.md), and return when their task ends | With 16 workers they are an estimated 40% of the allocated bytes. The twelve largest templates took 1 to 7% **more** time in the drivers. The collector, at 5.6%, could have returned about 2%. That was not measured. |
| Partitioning from 24,000 groups, instead of 65,536 | 1.02 for eleven large aggregations and windows |
| Treating 65,536 groups as cached, instead of 262,144 | 1.00 |
| 64 partitions in memory | 1.07 |
| 16 partitions | 0.96, with up to 2 million rows in a task. It would halve the drivers that a large server can use, and larger inputs were not tried. |
| Partition pages of 1,024 rows | 0.98 and 0.99, for twice the staging memory |
| A scan's read-ahead of 16 or 65 KB; prefetching from 64 KiB, or only narrower ranges | 0.98 to 1.00 |

## What stands in the way

A quarter less would take dozens of further changes of this size. Below the templates that scan and shuffle, small tasks have a fixed cost: on 1,000 workers a task of `trial_balance` takes 1.7 ms for 16,000 rows, which
cost about 0.4 ms in a large task on this machine. The five largest templates have 44% of the drivers' time there, and three of them did not change measurably with 16 workers.

Of about 110 further statements over the same tables, these took over 1.5 times DuckDB's CPU time and did not change: `string_to_array` (4.7), `count(DISTINCT)` in 650,000 groups by name (2.0), `min` and `max` of long strings (1.8),
grouping by long unique strings (1.8), a cross join with a short series (1.8) and percentiles in 24,000 groups (1.7).

## Wrong guesses

- *A reused array is in the cache, so it is faster than a new one.* Tasks alternate, so it probably is not, and the pool's bookkeeping comes on top.
- *A list iterator takes 0.5% of a close.* The profiler had attributed an inlined loop to it.
