# Do less work in the full close

## Problem and evidence

Six times DuckDB's speed needs about half of the close's CPU time, and [tuning the kernels](engine-second-pass.md) gained 2%. This pass
removed whole steps from the largest templates. **It gained 16% of the drivers' time and 10% of the close's, which makes 4.1 times DuckDB's speed, not 6.**

On a quiet 32-core AMD EPYC, four workers ran `full_close.py` at scale 1 with seed 90713 and 3,000 clients, without the result cache. The build was 30790e6b with
temporary switches, so that one cluster ran every configuration in turn. Cells are three clusters, and every answer was right. The third default cluster
had 6 GC threads per worker, which saved about 2 s of CPU time and no visible elapsed time. DuckDB 2.0.0.1 took 31.7 s in one run, with a p99 of 15.8 s.

| Default cluster | Close number | Time to finish (s) | p99 (s) | Drivers (CPU s) | GC | I/O |
|---|---|---|---|---|---|---|
| Everything switched off | 5 | 8.91 / 8.10 / 8.76 | 5.6 / 4.9 / 5.3 | 174 / 155 / 165 | 18 / 17 / 15 | 10 / 9 / 10 |
| All but [consolidation](consolidated-plans.md) | 6 | 8.53 / 8.10 / 7.94 | 5.3 / 5.0 / 5.0 | 164 / 152 / 150 | 16 / 15 / 13 | 10 / 10 / 10 |
| All but [unique keys](unique-keys.md) and [ordered joins](ordered-join-index.md) | 9 | 7.98 / 8.07 / 8.01 | 5.0 / 5.2 / 5.1 | 145 / 158 / 150 | 20 / 18 / 16 | 7 / 8 / 7 |
| All but [shard groups](shard-groups.md), **as kept** | 4 | 8.01 / 7.18 / 7.91 | 5.2 / 4.7 / 4.7 | 149 / 136 / 139 | 16 / 14 / 13 | 8 / 7 / 8 |
| | 8 | 7.50 / 7.82 / 7.23 | 5.0 / 4.8 / 4.6 | 142 / 136 / 136 | 15 / 15 / 12 | 7 / 7 / 7 |
| Everything on | 3 | 8.22 / 7.49 / 8.05 | 5.3 / 4.8 / 5.1 | 151 / 135 / 143 | 15 / 15 / 13 | 8 / 7 / 7 |
| | 7 | 7.82 / 7.47 / 7.82 | 5.2 / 4.8 / 4.9 | 143 / 129 / 138 | 15 / 15 / 13 | 7 / 7 / 7 |

With `--pin-workers`, the kept configuration took 8.64 / 7.80 / 7.30 s and 134 / 122 / 126 s of the drivers, against 9.39 / 8.22 / 8.55 s and 163 / 142 / 151 s.
One state for all statistics of the same arguments (f098eab5) had no switch, so its gain is not measured.

## The templates

All other figures in these entries are from 8 cores of a Xeon (family 6, model 207) at load averages of 25 to 90. A time is the median of the workers' CPU time in ms,
with one driver for each task, and with the switches alternating in the same JVMs. Shares and shuffles are those of 2843fa60.

| Template | % of the time | Rows shuffled | Switched off | On | On and consolidated | Work that the answer does not need |
|---|---|---|---|---|---|---|
| `network_activity` | 20.4 | 2.4 million, 49 MB | 395 | 395 | 214 | The shuffle, and table entries for the 88% of the names that occur once |
| `depot_transfer_times` | 10.7 | 4.7 million, 76 MB | 511 | 524 | 375 | The shuffle |
| `underpriced_accounts` | 10.2 | 91 MB | 784 | 756 | 507 | The shuffle, hashing of ordered ids, and strings in the payload |
| `top_consignees` | 9.2 | 1.75 million, 53 MB | 567 | 535 | 317 | As in the first, with 72% |
| `missing_delivery_scans` | 5.9 | 4.1 million, 69 MB | 378 | 354 | 189 | The shuffle, and hashing of ordered ids |
| `unbilled_consignments` | 5.2 | | 107 | 94 | 94 | Hashing of ordered ids |
| `receivables_aging` | 4.1 | | 43 | 38 | 39 | The same |

Other workloads gain less. The sum over the telecom close's templates fell from 20.0 to 18.4 s and that of the month-end close from 4.10 to 3.73 s. Eleven TPC-H queries
took 3.77 s against 3.70, although query 16 fell from 40 to 28 ms.

## What lost

| Attempt | Result |
|---|---|
| [Joins and groups by groups of shards](shard-groups.md) | No gain; removed |
| Scan batches of 1,024 and 512 rows | 5% and 21% more CPU time |
| Gathers with the Vector API | 0.23 to 0.29 against 0.32 to 0.34 ns per value in the L1 cache, and slower beyond the caches |
| 64 or 128 partitions in memory | `depot_transfer_times` 463 and 508 against 466 ms; `top_consignees` 296 and 310 against 306 |

## What stands in the way

- **The budget.** Six times DuckDB is 5.3 s, or 169 s of 32 cores. The kept configuration uses about 138 s in drivers, 15 in GC, 7 in I/O, 3 in the JIT and 22 in coordinators
  and managers. That is 185 s before the client, in a close that lasts 245 core-seconds. The remaining quarter is the client and idle cores, which were not measured apart.
- **The profile is flat again.** On the Xeon, grouping has 20.5%, joins 19.8, scans 10.6, the JIT 10.3, expressions 9.9, exchanges 7.7, windows and sorts 6.5, GC 5.9 and
  partitioning 2.7. The largest methods are `SegmentFile.copyBytes` with 3.8% and `gatherLongs` with 2.4%.
- **Collection copies live tables.** Workers allocate 0.5 GB per CPU second, and 27% of a young generation of 670 MB survives, which is about the running queries' state.
  A pool of large arrays would avoid part of that copying, but all of GC is 8% of the CPU time.

Not built, and so not measured: generated pipelines, dictionaries that span a table's segments, join indexes shared among queries, late fetching after top-N, and the array pool.
The dictionaries look best, since the two templates that group names began with 30% of the time and still hash every name.

In one of four JVMs, C2 once compiled `CopyLoops.copyPrefixes` with boxed vectors, which then made 12% of the allocations and 1% of the CPU time. It did not recur, and its cause is unknown.
