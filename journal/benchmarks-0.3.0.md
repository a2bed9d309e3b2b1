# Measurements of release 0.3.0

[Benchmarks](../docs/benchmarks.md) has the method and the current figures.

## Closes on one machine

Commit 5f3bd8a alternated with release 0.2.0 on 16 of 32 otherwise idle cores, at scale 1 and seed 61927. Each run used a new cluster,
whose cold close had other literals than its warm one. DuckDB had no warm-up. The host was contended in the second round.

| Seconds | Gangway | DuckDB | Ratio | 0.2.0 | Ratio |
|---|---|---|---|---|---|
| Full close: time to finish | 15.8 / 21.1 / 15.9 | 46.6 / 47.4 / 44.0 | 2.9x | 48.7 / 72.0 / 52.4 | 3.3x |
| p99 | 10.1 / 13.9 / 9.9 | 23.6 / 24.0 / 22.1 | 2.3x | 35.1 / 55.1 / 36.9 | 3.6x |
| p99 of narrow queries | 9.1 / 12.6 / 8.7 | 23.4 / 23.7 / 21.9 | 2.6x | 31.9 / 50.1 / 34.0 | 3.7x |
| Cold time to finish | 21.0 / 29.1 / 21.5 | | 2.2x | 69.2 / 66.3 / 58.2 | 3.1x |
| Month-end: time to finish | 5.1 / 7.4 / 6.3 | 15.7 / 15.6 / 15.3 | 2.5x | 4.6 / 5.2 / 5.6 | 0.83x |
| p99 | 2.8 / 4.2 / 3.6 | 7.9 / 8.0 / 7.5 | 2.2x | 2.5 / 2.9 / 3.1 | 0.81x |
| p99 of narrow queries | 2.4 / 4.0 / 3.2 | 7.7 / 7.9 / 7.3 | 2.4x | 2.3 / 2.8 / 2.9 | 0.86x |
| Cold time to finish | 8.4 / 11.2 / 9.9 | | 1.6x | 6.8 / 8.4 / 7.9 | 0.80x |

**The goal of six times DuckDB's speed is missed, and month-end is slower than in 0.2.0.** In the full close, the largest worker's peak resident
memory was 6.7 GiB, against 12.2 in 0.2.0. A coordinator's was 3.2 GiB, and a manager's 0.2.

| Other runs | Gangway (s) | Peer (s) | Ratio | Machine, commit, seed |
|---|---|---|---|---|
| Full close, scale 5, 1,000 clients | 32.1 / 26.1 / 25.7 | DuckDB 93.8 / 87.3 / 83.5 | 3.3x | 16 idle cores, e8aac60, 5309 |
| Month-end, scale 3 | 24.9 / 26.7 / 20.7 | DuckDB 106 / 107 / 109 | 4.3x | 8 cores, 1a161de, 61943 |
| Telecom close, warm, not alternating | 119 / 108 | DuckDB 331 / 300 | 2.8x | 8 cores, 5f3bd8a, 7 |
| 18 templates of the full close | 20.8 / 12.6 / 12.1 | ClickHouse 53.7 / 52.5 / 45.1 | 4.2x | 16 shared cores, cc6db3f, 61941 |

- ClickHouse refuses the other 14 templates or answers them wrongly. In each run, 53 more answers differed; those examined were off by a cent.
- Beside 50 inserts and 10 corrections per second, a warm full close takes 1.02 to 1.12 times as long, and its p99 1.03 to 1.04 times
  (32 idle cores, 68f7d86). During a cold close, the writers reached only 19 inserts per second.

## Single queries

These ran on 8-core machines, at 5f3bd8a for `bin/benchmark` and 1a161de for `gangway tpc`.

Cells are geometric means of `features` in milliseconds, after one untimed round. A psql time includes starting the process.
[features.tsv](benchmarks-0.3.0/features.tsv) has every statement.

| Rows | JDBC | psql | HTTP | DuckDB |
|---|---|---|---|---|
| 10,000 | 33 / 23 / 18 | 78 / 74 / 69 | 46 / 34 / 30 | 5.7 / 5.6 / 5.4 |
| 2,000,000 | 79 / 52 / 51 | 114 / 115 / 107 | 83 / 72 / 70 | 60 / 53 / 62 |

At 2 million rows through JDBC, 37 statements are faster than in DuckDB. **22 take over twice its time, which misses the target of 8.**
Five of those are writes, which Gangway replicates and syncs; `update` takes 217 ms against 4. The worst read is `numeric_division`, at
136 ms against 10, where Gangway computes exact quotients and DuckDB divides doubles.

| Measure | Gangway | 0.2.0 |
|---|---|---|
| `gangway tpc h`, scale 1, after 18 untimed runs: geometric mean (ms) | 23.5 / 24.1 / 24.6 | 23.6 / 26.0 / 27.2 |
| The same in the first seven runs after a start | 35 / 49 / 53 | 33 / 36 / 36 |
| `gangway tpc ds`, scale 1, after 7 untimed runs | 19.6 / 16.7 / 19.1 | 19.8 / 20.1 / 20.1 |
| `lookup`: median (ms) | 7.7 / 7.8 / 8.4 / 8.0 / 5.8 | |
| `flood`: other teams' p99 without the flood (ms) | 48 / 15 / 14 / 15 / 15 | 15 / 12 / 14 |
| With it; the target of at most twice that is **missed** | 322 / 86 / 122 / 74 / 98 | 131 / 64 / 100 |

Seven of the 125 warm TPC queries are over 20% slower than in 0.2.0: q64 of TPC-DS by 11 ms, and the others by at most 3 ms.

Loading month-end at scale 3 on 16 idle cores (80b625e) reaches 337 / 355 / 380 thousand rows per second and core from CSV through `COPY`, and
299 / 317 / 325 from Parquet.

## Large clusters

The machines have 8 cores and 32 GiB, and their speeds differ by up to a factor of 2. Nodes run as in [deployment](../docs/operations/deployment.md), with TLS.
A machine has 8 workers with `--cores 1 --audit` and 2.5 GiB of heap, or 5 of the 50 coordinators, or one of the five managers. The releases
used the same machines and data, but did not alternate.

| Workers | Close | Commit | Cold (s) | Warm (s) | Warm p99 (s) | 0.2.0, warm (s) |
|---|---|---|---|---|---|---|
| 400 | Full, 80 million rows | 1a161de | 52 | 22.4 / 22.8 | 13.9 / 14.2 | 49.7 |
| 400 | The same after the faults below, with 5,000 more tables | 5f3bd8a | | 33.1 / 32.5 | 25.8 / 26.4 | |
| 400 | Month-end, 333 million rows | 1a161de | | 20.6 / 19.7 | 11.1 / 12.0 | 21.7 |
| 1,000 | Full, 80 million rows | 5f3bd8a | 38 | 16.4 | 13.4 | |

No load or query failed. The cause of the slower second row is [unknown](large-clusters.md#release-030).

On 400 idle workers at 90ccdbc, a 1,000-row insert into 400 shards took a median of 101 / 97 / 91 ms. Beside four such
writers, a lookup's p99 was 36 / 45 ms, and 40 ms with 5,000 more tables. The [catalog's journal entry](catalog.md) has the
managers' rates with 20,000 tables.

## Faults

[Promises](../docs/architecture/promises.md#the-fault-harness) has the commands and the checks. All runs are of 5f3bd8a.

| Run | Result |
|---|---|
| `random`: 522 faults on 16 clusters, with 2 cores each | No violation, with 72,791 successful queries and 24,276 successful write requests |
| `record` on 400 workers with 5,000 more tables, beside four full closes. One machine each was cut off, paused and partly connected, and three lost power: those of 8 workers, 5 coordinators and the leader. | No violation. 18 of the closes' 24,000 queries lost their connection, and the others were right. The closes took 55 (cold), 37, 33 and 53 s. |
| `bin/simulate sweep` | No violation in 1,014,000 seeds |
| `peak --pairs 3`, on 8 cores | No wrong or failed query. p99 was 12.8 / 10.9 / 11.1 s with the kill, and 13.2 / 10.4 / 11.1 s without it. |
| `reclaim`: 50 coordinator kills, 25 of them with the leader's | No violation. Threads were free on the workers after a median of 0.05 s and at most 0.6 s, and in the ledger after at most 6.5 s. |
| `reclaim --silent`: the same with pauses | No violation. Those times were 0.2, 6.2 and 6.5 s. |
| `soak`: 30 minutes on 6 cores | Passed, with 324,243 requests. Within the test's limit, a coordinator's heap rose by 18 MiB, and a manager's varied from 22 to 52 MiB. |
