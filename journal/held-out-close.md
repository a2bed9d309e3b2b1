# Check the engine on a close that was not tuned

## Problem and evidence

Release 0.2.0 was four times as fast as DuckDB on month-end, on which it was tuned, and slower than DuckDB on the full close.
Tuning on the full close could repeat that mistake.

## Decision

`benchmark/workloads/telecom_close.py` has another schema and 17 other templates: text keys, UUIDs, a full join, an `INTERSECT` and
correlated subqueries. It stayed out of the repository until the engine work was done, and nothing was changed after it first ran.
Once it has guided an optimization, a new workload must take its place.

Scale 1, seed 7, 3,000 clients, on one 8-core virtual machine. The rows are in time order, and every answer was right.

| System | Time to finish (s) | p99 (s) |
|---|---|---|
| DuckDB | 331 | 167 |
| 0.2.0, cold and warm | 319, 283 | 243, 226 |
| 1a161de, cold and warm | 117, 98 | 87, 73 |
| 5f3bd8a, cold and twice warm | 141, 119, 108 | 109, 88, 82 |
| DuckDB again | 300 | 157 |

The gain carries over: this close became about as much faster as the full close. The two builds differ by less than the machine drifts.

Release 0.4.0 was tuned on the full close and on two throw-away warehouses, a [retail one](join-cliffs.md) and one for subscription billing with UUID keys. The telecom close was not run during
that work. Afterwards, with seed 70421 and 1,000 clients on 8 cores, 3aca435 took 20.8 / 21.9 / 20.1 s, alternating with DuckDB's 114 / 118 / 117 s. 0.3.0 then took 33.4 / 29.7 / 30.4 s on
that machine. So the engine became 1.5 times as fast on this close too. The ratios to DuckDB, 5.7 and 3.9, are not comparable with the 2.8 above, which had three times the clients and another replay client.

## Distance of 0.3.0 to the goal

The goal is six times DuckDB's speed. Run one at a time at cc6db3f, the full close's templates take 197 s of worker CPU time per trace, and
633 s in DuckDB on one thread. Six times would leave 105 s for everything.

| Template | Queries | CPU (ms) | DuckDB (ms) | Share of the trace (%) |
|---|---|---|---|---|
| `network_activity` | 75 | 646 | 620 | 25 |
| `underpriced_accounts` | 24 | 955 | 1,604 | 12 |
| `depot_transfer_times` | 24 | 774 | 1,548 | 9 |
| `top_consignees` | 24 | 726 | 1,529 | 9 |
| `missing_delivery_scans` | 24 | 510 | 1,516 | 6 |
| The twelve narrow templates | 4,200 | 0.9 to 4.0 | 5 to 194 | 4 |

One warm close on an 8-core virtual machine took 38 s, against DuckDB's 99. Of its CPU seconds, drivers had 208, the workers' I/O threads 14,
their collectors 13, their compilers 7, the coordinators 21 and the managers 15. So the cost outside the drivers alone is half of what the goal
allows. A profile of the drivers, a few commits earlier, was flat: about 35% aggregation, of which `DISTINCT` is the largest part, then
join probes, 9% scans and 9% output. [Distinct aggregates](distinct-aggregates.md), [sorts](sorts-and-windows.md) and
[scans](scan-speed.md) have the rooflines of those operators.

Month-end became 10 to 41% slower than in 0.2.0, in three alternating rounds. The cause was not found. Its rows arrive in key order, so it gains nothing from
clustering; the scan order alone made no difference. Bit packing, the larger young generation and the teams' shares were not measured separately.
In one further trial on 8 cores, three consecutive closes took 23.9, 14.0 and 12.6 s, against 20.5, 12.2 and 12.1 s in 0.2.0, so the gap narrows with warm-up. In the third,
drivers used 56 CPU seconds against 49. `ScheduledThread.enterState` (7% of a worker's samples), `ExtentReader.loadBlock` (5%) and `TaskRunner.createReport` (4%)
are new among the top methods.

## Wrong guesses

- **Timing single queries is enough while tuning.** A change that made each query faster let one driver pass another's checkpoint,
  which deadlocked workers. Only a whole close showed it (fixed in 7088105).
- **The collector costs little.** That holds for one query at a time; see [JVM options](jvm-options.md#collection-in-the-full-close).
