# Figures that release 0.6.0 replaced

This is the benchmark page before the last measurements of 0.6.0. Each figure names its commit. Several were not measured again:
ClickHouse on the full close, larger scales, `features` through psql and HTTP, and month-end on many workers.

## Closes on one machine

Commit 9935e65b alternated with release 0.5.0 and DuckDB 2.0.0.1 on 32 otherwise idle cores, at scale 1 and seed 52963, with the result cache off and the query history on.
Each run used a new cluster, which replayed one trace three times. The third close is the warm one. DuckDB had no warm-up. The host was contended in the first round.

| Seconds | Gangway | DuckDB | Ratio | 0.5.0 | Ratio |
|---|---|---|---|---|---|
| Full close: time to finish | 8.8 / 8.5 / 8.4 | 36.9 / 27.9 / 27.5 | 3.3x | 10.4 / 10.3 / 10.0 | 1.2x |
| p99 | 5.5 / 5.1 / 5.4 | 19.3 / 14.3 / 13.9 | 2.7x | 6.7 / 6.5 / 6.7 | 1.2x |
| p99 of narrow queries | 2.8 / 2.7 / 2.9 | 18.8 / 13.9 / 13.5 | 5.0x | 4.9 / 4.6 / 4.6 | 1.7x |
| p99 of medium queries | 3.8 / 3.9 / 4.0 | 18.7 / 13.8 / 13.4 | 3.5x | 5.1 / 4.4 / 4.6 | 1.2x |
| p99 of wide queries | 5.5 / 5.2 / 5.5 | 19.5 / 14.5 / 14.0 | 2.6x | 8.1 / 7.7 / 7.7 | 1.4x |
| p99 of giant queries | 7.8 / 7.7 / 7.4 | 22.7 / 17.0 / 16.6 | 2.2x | 9.3 / 9.3 / 9.0 | 1.2x |
| Cold time to finish | 10.2 / 11.4 / 10.3 | | 2.7x | 18.2 / 12.9 / 12.9 | 1.3x |
| Cold p99 | 7.2 / 7.8 / 7.2 | | 2.0x | 12.7 / 8.7 / 8.8 | 1.2x |

**The goals of six times DuckDB's speed and a quarter of its p99 are missed.** The journal has the [profile and the roofline](operator-roofline.md).

Month-end was last timed at acc8c9c, which alternated with release 0.2.0 on 16 of 32 otherwise idle cores, at scale 1 and seed 70411. Each run used a new cluster,
whose cold close followed the load at once and had other literals than its warm one. The host was contended in the first round.

| Seconds | Gangway | DuckDB | Ratio | 0.2.0 | Ratio |
|---|---|---|---|---|---|
| Month-end: time to finish | 6.2 / 6.0 / 6.5 | 15.6 / 15.4 / 15.2 | 2.5x | 5.2 / 4.7 / 5.5 | 0.84x |
| p99 | 3.5 / 3.3 / 3.9 | 7.4 / 7.5 / 7.2 | 2.1x | 3.1 / 2.7 / 3.1 | 0.88x |
| p99 of narrow queries | 3.0 / 2.7 / 3.4 | 7.3 / 7.4 / 7.0 | 2.4x | 2.9 / 2.5 / 2.9 | 0.94x |
| Cold time to finish | 8.5 / 7.9 / 7.0 | | 1.9x | 9.5 / 7.6 / 8.2 | 1.0x |

**That warm month-end is slower than in 0.2.0.**
In a full close of that commit, the nine processes' peak resident memory added up to 17 GiB, against 53 in 0.2.0.

| Other runs, warm unless stated | Gangway (s) | Peer (s) | Ratio | Cores, commit, seed |
|---|---|---|---|---|
| Telecom close, 1,000 clients | 20.8 / 21.9 / 20.1 | DuckDB 114 / 118 / 117 | 5.7x | 8, 3aca435, 70421 |
| Month-end, scale 3 | 11.3 / 9.1 / 10.3 | DuckDB 50.0 / 50.4 / 46.6 | 4.9x | 16, 2aebf2e, 70431 |
| The same | | 0.2.0 10.3 / 10.2 / 8.5 | 0.99x | |
| Full close, scale 5, 1,000 clients | 34.6 / 21.4 / 23.8 | DuckDB 93.9 / 88.6 / 90.4 | 3.8x | 16, 2aebf2e, 70433 |
| 17 templates of the full close | 13.9 / 10.1 / 10.0 | ClickHouse 60.5 / 60.3 / 68.3 | 6.0x | 16, 2aebf2e, 70435 |
| Full close, cold | 17.2 / 18.7 / 17.5 | [Baseline](baseline.md) 22dc278 126 / 106 / 108 | 6.1x | 16, acc8c9c, 70411 |
| Month-end | 7.8 / 7.7 / 6.0 | Baseline 9.4 / 7.2 / 7.1 | 0.93x | The same |

ClickHouse refuses the other 15 templates or answers them wrongly. Trino runs only month-end.

## Scale-out on one machine

Commit 611f4505 ran the full close at scale 1 and seed 28477 with `--pin-workers` on 32 otherwise idle cores: the workers had 24, and the other
nodes and the clients 8. The result cache was off. Each run started a new cluster, waited until its hot keys were spread, and ran three closes.

| Seconds | Third close | Its p99 | First close |
|---|---|---|---|
| 4 workers | 7.7 / 8.0 / 7.0 | 4.8 / 5.0 / 4.3 | 12.4 / 9.5 / 8.7 |
| 24 workers | 11.4 / 10.8 / 10.3 | 8.4 / 8.5 / 7.3 | 27.8 / 23.0 / 21.7 |
| 24 workers, `--hot-key-share 0.02` | 11.9 / 9.7 / 10.7 | 8.5 / 7.2 / 7.7 | 24.1 / 21.4 / 21.4 |
| 24 workers, `--hot-key-share 0.12` | 11.8 / 10.3 / 10.7 | 8.6 / 7.2 / 7.7 | 25.5 / 20.3 / 23.8 |

A key with half of the rows cost a factor of 1.07 [at 769221c4](hot-keys.md#one-data-set-for-each-cluster), within the target of 1.2. Two targets are missed. 24 workers have **71%** of the speed of 4,
against 85%. A first close on 24 workers takes **2.1** times as long as the third, against 1.3. The journal has [the CPU times](wide-shuffles.md#on-24-workers),
and the rooflines of [scheduling](scheduling-by-work.md) and of [cold starts](cold-starts.md).

## Teams

These ran on 8-core machines, whose speed drifts by up to a factor of 1.8, at acc8c9c unless stated. Bold figures miss their target.

| Measure | Result | Target |
|---|---|---|
| Narrow p99 over the time to finish, full close and month-end (f33a486) | **51 / 42 / 48%** and **43 / 53 / 54%** | 40% |
| The same with `backfill`, which raises the full close's p99 by 15% | **22 / 18 / 19%** and **28 / 32 / 28%** | 15% |
| `flood`: other teams' p99 without and with it (ms) | 38 / 26 / 18 / 14 / 14 and **184 / 104 / 150 / 179 / 123** | 2x |
| The same with [ZGC on the workers](../docs/operations/jvm.md#options) | 19 / 16 / 19 / 19 / 19 and **60 / 53 / 58 / 55 / 59** | 2x |
| `weights`: finished queries over the weighted share, 12 teams | 0.91 to 1.06 in three runs | 0.85 to 1.15 |
| The same for 60 teams, one of weight 100 | **0.77 to 1.88** | 0.85 to 1.15 |
| `NoisyNeighborTest`: another team's longest query beside each of 72 overloads (97913fd) | 0.52 s | 1 s |
| The same at ten times the load, in 90 cases | **2.7 s** in one, and at most 0.68 s in the others | 1 s |

## Writes

| Measure | Result | Machine, commit |
|---|---|---|
| Full close without and with 50 inserts and 10 corrections per second, warm (s) | 11.5 / 12.2 / 11.3 and 18.8 / 15.0 / 14.9: **1.31x**, target 1.25x | 32 cores, f3f619f |
| The same, cold | 28.7 / 15.7 / 15.4 and 21.7 / 17.4 / 17.1: 1.11x | |
| Full close on current rows without writers, and [on a snapshot](history.md#the-close) beside them after a tenth of the rows changed (s) | 8.3 / 10.8 / 9.3 and 12.4 / 10.8 / 10.1: 1.16x of this fourth close and **1.26x** of the third, target 1.2x | 32 cores of a contended host, 323bd9a8 |
| Inserts per second that those writers reach on fewer cores, with weight 1 | **35 / 35 / 33** | 8 cores, acc8c9c |
| Loading scale 3 from CSV and Parquet (thousand rows per second and core) | 382 / 406 / 445 and 315 / 338 / 308 | 8 cores, a06ede7 |

`bin/feed` sent JDBC batches to a keyed table of 5 million rows, in the runs of [the closes](#closes-on-one-machine). Each ran for 3 or 4 s, and for 15 s beside the close. All totals were exact.

| Feed | Thousand rows per second | Visible after, at p99 (s) | Target |
|---|---|---|---|
| Upserts, one connection | 42 / 39 / 42 | 0.24 / 0.22 / 0.20 | 30 |
| The same with random keys | 42 / 37 / 47 | 0.21 / 0.21 / 0.20 | 30 |
| Upserts with autocommit | **9.4 / 9.2 / 9.5** | 0.62 / 0.64 / 0.58 | 30 |
| `UPDATE`s | 9.2 / 8.2 / 9.8 | 0.66 / 0.73 / 0.62 | |
| Upserts of four connections, offered at 50,000 per second beside a fourth close | **46 / 43 / 49** | **5.8 / 5.2 / 4.9** | 50, and 2 s |

That close took 8.8 / 9.1 / 8.7 s, which is 1.03 times the third, against a target of 1.25.

The journal has the cost of [key lookups and date filters](clustering.md), and of [continuous updates](storage-review.md).

## Single queries

These ran on 8-core machines at acc8c9c. Cells are geometric means of `features` in milliseconds, after one untimed round. A psql time includes starting the process.
[features.tsv](../docs/benchmarks/features.tsv) has every statement.

| Rows | JDBC | psql | HTTP | DuckDB |
|---|---|---|---|---|
| 10,000 | 22 / 11 / 8.7 | 32 / 23 / 20 | 26 / 24 / 22 | 5.1 / 4.5 / 4.4 |
| 2,000,000 | 50 / 40 / 39 | 60 / 57 / 56 | 58 / 58 / 46 | 75 / 65 / 59 |

At 2 million rows through JDBC, 51 statements are faster than in DuckDB, and 6 take over twice its time. Three other runs had 3, 3 and 7 of those, since about ten
statements lie near that ratio. The worst is `update`, which Gangway replicates and syncs, at 124 ms against 6.5.

All 125 TPC-H and TPC-DS queries are right at scale 1. Three are over 20% slower than in 0.2.0, each by under 3 ms; the [journal](join-cliffs.md) has the runs.
The median `lookup` takes 5.1 / 4.2 / 4.1 ms (d00b2d0).

## Large clusters

The machines have 8 cores and 32 GiB, and their speeds differ by up to a factor of 2. Nodes run as in [deployment](../docs/operations/deployment.md), with TLS.
A machine has 8 workers with `--cores 1`.

The full close ran on 400 workers in ten racks, with 3,000 clients, seed 31877 and commit 611f4505. With 80 million rows, it alternated with 0.5.0, and all answers were
checked. With 500 million, it ran alone, and a fifth were. No query failed. The [journal](where-the-time-goes.md#the-third-run) has each class's p99, where the time goes, and how the limit is counted.

| Seconds | Gangway | 0.5.0 | Limit | Target |
|---|---|---|---|---|
| 80 million rows: the first two closes, then three warm ones | 25.7, 13.6; **11.2 / 11.0 / 9.3** | 50.9, 30.6; 17.9 / 21.3 / 13.8 | 3.5 | Half of 0.5.0: missed |
| Their p99 when warm | **8.0 / 7.1 / 6.3** | 10.9 / 13.0 / 9.9 | | Half of 0.5.0: missed |
| Their longest admission wait | 6.8 / 6.0 / 5.4 | 8.9 / 8.6 / 7.2 | | |
| CPU time of all coordinators and managers | 184 / 186 / 161 | 138 / 138 / 125 | | |
| 500 million rows: cold, then four warm closes | 55.7; **45.0 / 40.8 / 38.3 / 36.8** | Stopped after 252, on other machines | 20.2 | 1.3 times the limit: missed |
| Their p99 when warm | 32.1 / 29.7 / 25.1 / 25.9 | | | |

Only the warm closes alternated; 0.5.0's first two ran earlier, while the machines were slower.

These [faults](faults-on-400-workers.md) each ran once, at the peak of a close of 80 million rows beside writers. No statement failed, no healthy worker was marked dead, and the checker found no violation in 10,131 requests.

| Fault | Time and p99 (s) | Against the preceding close | Target |
|---|---|---|---|
| A machine is cut off | 11.7 and 8.2 | 1.16 and 1.21 | 1.5 |
| A machine loses power | 11.4 and 7.7 | 1.20 and 1.29 | 1.5 |
| A rack of five machines loses its disks | 20.4 and 8.8 | **1.96** and 1.25. All but one query had ended after 12.4 s. | 1.5: missed |
| Two closes during its repair | 11.8 and 8.2; 11.0 and 6.8 | 1.20 and 1.12 times the time before the repair | 1.2 |
| Four racks restart in turn, at 30 to 46 s each (92e2dac8) | 14.6 to 43.1, and 10.9 to 40.9 | **Up to 2.7** times the time | 1.5: missed |

An earlier build, 92e2dac8, took 2.4 and 1.55 times as long when a machine was cut off, and 0.5.0 2.3 and 1.5 times. When 0.5.0 lost the rack, 1,336 queries failed, and 198 shards lost all replicas.

In the following runs, workers had `--audit` and 4 GiB each, and the data grew with the workers. Commit acc8c9c alternated with 0.2.0 on the same machines.
Cells are medians of three runs unless stated; the [journal](large-clusters.md#release-040) has each run.

| Measure | Gangway | 0.2.0 | Target |
|---|---|---|---|
| Scan efficiency from 25 to 400 workers | **62%** | 50% | 80% |
| Month-end on 25 and 400 workers (s), and its efficiency | 6.4 and 15.3: **42%** | 7.5 and 20.6: 36% | 65% |
| First close after a restart over a warm one, 25 workers | **2.5x** at once; 1.2x after the warm-up | 2.7x | 1.4x |
| Worst 10 s p99 under five faults of a tenth of 80 workers, 15 runs (a610674) | 1.2 to **3.1x** | 1.6 to 10.3x | 2.5x |
| The same on 400 workers, one run each | 2.1 to **3.3x** | | 2.5x |
| Month-end (s) and lookup p99 (ms) beside four writers, with 10 and 5,010 tables | 12.3 and 11.8; 91 and 63 | | 1.2x |
| A 1,000-row insert into 400 shards (ms) | 80 | | 100 |

A [model](scale-out-model.md) that is fitted to the full close on 400 workers predicts an efficiency of **50%** for 400 servers of 32 cores and **41%** for 1,000, against a target of 80%.

The run on [1,000 workers](benchmarks-0.3.0.md#large-clusters) is of release 0.3.0.

With 20,000 tables, 200 commits per second and simulated workers, three managers made 40,159 grants per second for ten minutes on 16 cores (f7c0281).
The [journal](manager-lock.md) has their times for failover and restart.

## Faults

[Promises](../docs/architecture/promises.md#the-fault-harness) has the commands and the checks.

| Run | Result |
|---|---|
| `random` at ad6ba9be: 649 faults on 16 clusters of 2 cores, some with a noisy team or five managers | No violation |
| `random --faults 110 --managers 5 --noisy-team` at 63a6b06f, on 5 cores | No violation |
| `record` on 400 workers with 5,000 more tables, beside six full closes and four writers (acc8c9c). One machine each was cut off, paused and partly connected, and three lost power. | No violation in 28,621 requests. The power loss erased 85 s of eight workers' audit logs. In one close, 61 queries [failed](bugs/KC1-congestion-after-machine-loss.md). |
| `bin/simulate sweep` | No violation; see the [simulator](../docs/architecture/simulator.md) |
| `peak --pairs 3` at acc8c9c2, on 8 cores | No wrong or failed query. p99 was 10.0 / 8.9 / 9.7 s with the kill, and 10.7 / 8.8 / 8.6 s without it. |
| `reclaim` at acc8c9c2: 50 coordinator kills, 25 of them with the leader's | No violation. Threads were free on the workers after 0.08 s at the median, 0.18 s at p90 and 0.41 s at most, and in the ledger after 5.7 to 6.4 s. |
| `reclaim --silent`: the same with pauses | No violation. Those times were 5.6, 6.1 and 6.3 s, and 5.6 to 6.5 s. |
| `soak` at acc8c9c2: twice 30 minutes on 3 cores | Both passed, with 459,000 requests each, of which the longest took 36 and 43 s. Within the test's limit, each coordinator's heap rose steadily by 10 to 11 MiB, and a manager's varied from 18 to 51 MiB. |
