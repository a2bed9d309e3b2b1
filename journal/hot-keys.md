# Spreading hot keys

## Problem

All rows of a key were in one shard. In the full close, one contract has 6% of the rows, so on 400 workers its shard had 27 times the mean. At scale 25, one of
its replicas was runnable for 57.1 of the close's 57.9 s ([where the time goes](where-the-time-goes.md)). [Scheduling by work](scheduling-by-work.md) cannot help,
because only three workers have the rows. The solution had to need no DDL, and must not turn local joins and windows into shuffles.

## The layout

A map gives each hot key a list of shards, and the hash of a spread column chooses among them. Keys are identified by their hashes, so composite and text
keys cost the same as integers, and a collision only makes another key hot.

`ScaleOutTest` counts the rows that the busiest worker scans, over the mean. Sizes are in mean shards.

| Least hot key | Largest part | 400 workers, scale 4 | 1,000 workers, scale 4 | Streams on 400 (thousands) |
|---|---|---|---|---|
| No map | | 4.54 | 10.1 | 131 |
| 0.5 | 0.5 | 2.69 | 3.17 | 138 |
| 0.25 | 0.5 | 2.35 | 2.11 | 139 |
| **0.125** | **0.5** | **2.06** | **2.14** | **141** |
| 0.25 | 0.25 | 2.30 | 2.10 | 142 |
| 0.125 | 0.25 | 2.04 | 2.09 | 144 |

Smaller parts gain nothing, but moving small keys whole does: they fill the gaps that the parts leave. Tasks grow by 7%.

**The busiest worker stays at twice the mean, and keys are not the cause.** The 90th percentile is 1.9 with and without a map. The schema gives the account tables
a tenth as many shards as there are workers, so 30% of the workers do all of the medium queries' scans. Only more shards or more replicas would change that.

## Plans

The property is a component of `Locality` beside the old `keys`, which are empty for spread rows. The first commit (8f7eb5e0) had only that, and was correct:
every rule shuffled. Four ways to move only the hot keys were considered.

| Option | Why not |
|---|---|
| Scan a table twice, once for hot and once for other keys | Works only directly above a scan, since a finished stage has one consumer |
| Materialize the rows, and read them twice | Two more stages, and all rows are stored |
| An exchange inside a stage | All tasks would send before any receives, which needs unbounded buffers |
| **An ordinary exchange whose consumers run beside the producers** | Chosen. It costs a second task on each worker and one encoding of each row. |

A stage states where its rows already are (`RowOrigin`). The scheduler prefers the same worker for a partition on both sides, and derives each producer's streams
from the two maps: about 2.4 for each worker in the close, instead of one for each consumer. Correctness does not depend on the choice of workers, and a row
without a stream fails the query. One mechanism thus serves joins on the key alone, outer joins, different maps, groups, windows and `count(DISTINCT key)`.

A second schema was written after the planner: 5 million events, 1 million sessions and 60,000 tenants in 24 shards on 8 workers, with 40% and 5% of the rows in two tenants.
These are medians of five runs of `EXPLAIN ANALYZE`, in CPU milliseconds, on a loaded machine. *Longest* sums the busiest task of each stage.

| Query | Total, unspread | Total, spread | Longest, unspread | Longest, spread |
|---|---|---|---|---|
| Scan and sum | 24 | 23 | 8 | 4 |
| Join on the key and the spread column | 101 | 81 | 26 | 13 |
| Join on the key and another column, as a full shuffle | 134 | 259 | 36 | 41 |
| Join on the key alone | 150 | 169 | 55 | 28 |
| Left join from the tenants | 43 | 48 | 11 | 8 |
| Anti join from the tenants | 29 | 29 | 7 | 5 |
| Group by the key | 79 | 38 | 16 | 8 |
| Group by the key and the day | 145 | 167 | 30 | 25 |
| `count(DISTINCT)` for each key | 205 | 190 | 80 | 32 |
| `count(DISTINCT key)` | 41 | 51 | 12 | 11 |
| Top three of each key | 170 | 165 | 29 | 38 |
| Running total of each key | 444 | 548 | 191 | 265 |
| `lag` by the key and the spread column | 528 | 448 | 197 | 66 |
| Average of the key, as a window | 436 | 193 | 124 | 34 |
| Lookup of the hot key | 2 | 10 | 2 | 2 |

The third row led to one more join strategy, which divides both sides' hot keys by the other column and leaves the rest in place. Its gain was not timed. **A running total by the key
is a quarter slower than before**: the hot key is still sorted by one task, and now has to get there. It needs a window that divides a partition by ranges.

## The policy

- **The statistics only trigger.** They hold eight values for each column, and nothing for composite keys, while 400 shards need over a hundred keys. So the shards' row counts
  start a `GROUP BY` on the key, which took 24 ms of CPU time for a million rows, against 428 ms for their rewrite.
- **The first map precedes all joins.** The distinct-value sketches tell which columns of two tables have the same values, and which are unique. That found `consignment_id` in the close, and
  `sessions.id` with `events.session` in the second schema. Joins and windows replace a column once they have moved twice the rows that a rewrite costs.
- **A joined column may depend on the key**, as an account does on a contract, and would then divide nothing. Such a column has a value as frequent as the hot key, which excludes it.
- **Dropping the spread column moves no row.** The map stays, the rows of a key are then in any of its shards, and the policy chooses a new column. Rewriting first would not work inside a transaction.

## Measurements

The full close at scale 1 on 24 pinned workers, in seconds. Every answer was checked.

| Share of the hot key | Close of the cluster | Unspread (78bcbc7e) | Spread, first policy |
|---|---|---|---|
| 0.5 | First | 29.6 / 31.7 / 32.9 | 25.1 / 25.4 / 22.8 |
| 0.5 | Third | 13.5 / 15.0 / 15.7 | 12.7 / 18.1 / 17.9 |
| 0 | Fourth | 13.0 / 13.1 / 12.6 | 11.2 / 14.7 / 11.4 |
| 0.02 | Fifth | | 12.2 / 20.3 / 10.1 |
| 0.12 | Sixth | | 12.7 / 13.2 / 9.7 |

Each cluster held all four data sets, which made the first policy change layouts during the closes; see below. So these runs do not show whether a hot key costs less
than a factor of 1.2; [a later run](#one-data-set-for-each-cluster) does. A load of 11.9 to 13.9 s was spread 2.7 to 5.7 s after its end.

The corrected policy was compared with `spread_by = 'none'` in two schemas of one cluster, alternately: 8 workers, 16 shards, scale 0.25, half of the rows in one key. The machine
was loaded, so the table has the drivers' CPU seconds in the last three of four closes.

| | Unspread | Spread |
|---|---|---|
| All workers | 22.7 / 22.3 / 19.2 | 24.7 / 26.0 / 20.7 |
| The busiest worker | 3.84 / 3.86 / 3.29 | 3.37 / 3.49 / 2.81 |
| The busiest over the mean | 1.35 / 1.38 / 1.37 | 1.09 / 1.07 / 1.09 |

**Spreading costs about a tenth more CPU time there.** Queries with a filter on time scan more rows, such as 854,000 instead of 679,000 in `incident_search`. The likely cause is that a block of a
small shard covers a longer period than a block of the one large shard did. A cluster whose replicas already even out the load therefore gains only in the latency of single queries.

### One data set for each cluster

Commit 769221c4 ran the full close at scale 1 with 3,000 clients and seed 71843, on 32 cores with `--pin-workers` and the result cache off. The clients shared the 8 cores of the
control nodes. The four configurations alternated three times. Each run started a cluster, loaded one data set, waited until no layout change had been unfinished for 3 s, and replayed
one trace three times. All 216,000 answers were right. During the first run of the first two columns, the machine's cores waited 368 s for the host, and in the others at most 3.3 s.

CPU time is that of the whole worker processes, and the drivers' is `cpu_ms` of `gangway.worker_threads`. All times are seconds.

| | 4 workers | 24 workers | 24, share 0.12 | 24, share 0.5 |
|---|---|---|---|---|
| Load | 13.8 / 8.0 / 7.7 | 20.7 / 12.9 / 13.1 | 12.6 / 13.2 / 13.3 | 14.4 / 13.6 / 13.7 |
| First layout change requested, from the load's end | -5.2 / 0.7 / 1.1 | -5.1 / 1.6 / 1.9 | 1.9 / 1.6 / 1.6 | -6.9 / 1.9 / 1.8 |
| Last one finished | 2.5 / 2.4 / 2.7 | 3.2 / 5.1 / 5.1 | 5.3 / 5.0 / 5.9 | 4.1 / 7.1 / 5.6 |
| Tables changed | 3 / 3 / 3 | 3 / 4 / 4 | 4 / 4 / 4 | 3 / 4 / 4 |
| Close with further changes | None | First / none / none | None | Third / none / none |
| **First close** | 16.4 / 10.6 / 9.8 | 35.5 / 22.9 / 23.3 | 23.2 / 23.3 / 24.7 | 25.8 / 25.1 / 23.9 |
| p99 | 10.1 / 7.2 / 6.5 | 29.2 / 17.5 / 18.4 | 18.2 / 18.6 / 18.9 | 19.8 / 19.6 / 19.2 |
| p99, narrow | 7.0 / 4.5 / 4.6 | 23.0 / 14.1 / 15.0 | 15.8 / 15.5 / 15.8 | 16.4 / 16.0 / 16.3 |
| p99, medium | 6.8 / 4.2 / 4.3 | 26.2 / 15.7 / 17.0 | 16.5 / 17.1 / 16.7 | 16.5 / 17.1 / 16.2 |
| p99, wide | 9.7 / 7.3 / 6.5 | 29.5 / 18.1 / 19.0 | 18.4 / 18.8 / 18.8 | 20.3 / 19.9 / 19.3 |
| p99, giant | 15.4 / 9.8 / 9.1 | 33.7 / 21.4 / 21.6 | 22.4 / 21.2 / 22.8 | 24.7 / 24.3 / 22.8 |
| Workers' CPU time | 283 / 231 / 223 | 762 / 491 / 510 | 504 / 514 / 528 | 544 / 544 / 528 |
| The busiest over the mean | 1.07 / 1.03 / 1.01 | 1.06 / 1.03 / 1.05 | 1.10 / 1.03 / 1.05 | 1.10 / 1.09 / 1.03 |
| **Second close** | 11.7 / 8.0 / 7.5 | 15.8 / 12.2 / 12.0 | 11.6 / 12.2 / 12.7 | 14.2 / 13.3 / 12.2 |
| **Third close** | 10.8 / 8.1 / 7.1 | 11.7 / 11.0 / 10.1 | 10.8 / 11.0 / 11.6 | 13.6 / 11.8 / 11.1 |
| p99 | 6.6 / 5.0 / 4.3 | 8.1 / 8.4 / 7.4 | 7.7 / 7.8 / 8.4 | 9.6 / 8.6 / 8.2 |
| p99, narrow | 3.9 / 2.5 / 2.5 | 5.2 / 5.1 / 4.3 | 5.1 / 5.1 / 5.4 | 6.4 / 5.7 / 5.4 |
| p99, medium | 4.7 / 3.5 / 2.9 | 7.3 / 7.2 / 6.3 | 7.0 / 6.9 / 8.1 | 7.6 / 7.7 / 7.5 |
| p99, wide | 6.4 / 5.1 / 4.4 | 8.5 / 8.6 / 7.5 | 7.8 / 7.8 / 8.7 | 9.9 / 8.8 / 8.8 |
| p99, giant | 9.1 / 6.7 / 5.9 | 10.3 / 9.8 / 8.9 | 9.5 / 9.6 / 9.9 | 12.3 / 10.2 / 9.9 |
| Workers' CPU time | 197 / 167 / 150 | 259 / 245 / 227 | 243 / 242 / 257 | 281 / 260 / 247 |
| The busiest over the mean | 1.06 / 1.02 / 1.02 | 1.07 / 1.07 / 1.04 | 1.05 / 1.08 / 1.06 | 1.14 / 1.07 / 1.06 |
| Drivers' CPU time | 169 / 143 / 127 | 184 / 178 / 163 | 175 / 175 / 185 | 193 / 186 / 177 |
| The busiest over the mean | 1.05 / 1.03 / 1.03 | 1.03 / 1.09 / 1.04 | 1.05 / 1.07 / 1.06 | 1.36 / 1.05 / 1.07 |
| Coordinators' CPU time | 20 / 16 / 14 | 21 / 20 / 20 | 21 / 20 / 21 | 22 / 20 / 20 |

**Half of the rows in one key cost a factor of 1.07**, and 12% cost nothing, against the target of 1.2. The share of 2% was not run. Before spreading, 725aa719 took 14.4 / 14.9 / 14.1 s with
half of the rows in one key and 10.9 / 11.1 / 11.3 s without, on another seed and machine.

**24 workers have 73% of the speed of 4**, against the target of 85%. 725aa719 had 84%, because its four workers took 9.5 / 9.4 / 8.9 s. Balance is not the limit: the 245 CPU seconds
alone are 10.2 s on 24 cores. They are 78 s more than four workers need, of which 35 s are in the drivers and 43 s outside them. This run did not profile either part.

**Spreading began during the load in 3 of the 12 clusters**, once on an uncontended host. Two of them changed `consignments` and `charge_lines` again during a close. With the share of 0.5, the busiest
worker's drivers had 1.36 times the mean in all three closes, which made that run the slowest. It precedes the correction after a doubling (c118486c). With that correction,
one of three clusters of four workers still began 1.8 s before the end of its load, and changed the same two tables during its first close.

## Wrong guesses

- **A pause of a second ends a load.** On 400 workers, 500 million rows loaded in 105 s with pauses between their commits. Spreading began after 25 to 50 s, from a part of the rows, and took 31 to 69 s.
  The rate limit then blocked the correction for up to 11 minutes, with shards of 18 times the mean. A table that has doubled since its last change now waits only 10 s. That has a unit test, and no run at this size.
- **Tables with the same hottest key belong together.** With four data sets in four schemas of one cluster, each load rewrote the earlier ones, or waited for their rate limits. In two of three
  runs the last data set was not yet spread when the closes began, and changes went on for one to two minutes. Now a likeness counts only inside a schema, and a table whose map suits it is rewritten only for a join that has run.
- **DuckDB is a safe reference for random plans.** It loses outer rows whose correlated value is NULL if the subquery of `NOT IN` materializes a CTE. PostgreSQL agreed with Gangway in the three cases
  that were checked, so the test now lets DuckDB inline the CTE.
