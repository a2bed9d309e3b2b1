# Measurements of release 0.2.0

[Benchmarks](../docs/benchmarks.md) has the current figures.

```sh
taskset -c 0-15 bin/benchmark    # Month-end against DuckDB and tuned Trino
taskset -c 0-15 bin/benchmark lookup flood cold_start large_result tpch
```

`bin/benchmark` needs Linux. It downloads Trino, caches its load files and Trino's tables in `.cache/benchmark`, and writes every run to
`target/benchmark/results.tsv` and the chart to `chart.svg` beside it. Its exit status is 1 if a Gangway query fails or
has a wrong answer. `--help` lists the options for size, seed and systems. To include the baseline, run
`git worktree add ../baseline 22dc278` and add `--systems gangway,baseline,duckdb,trino`.

## Results on one machine

Each measurement ran on 16 of the 32 virtual cores of an AMD EPYC guest with 125 GiB. Cells list the three runs in order,
and a single ratio compares medians. No timed Gangway query failed or had a wrong answer.
[results.tsv](benchmarks-0.2.0/results.tsv) has every metric of `month_end` and `tpch`.

| Measurements | Commit | Seed | Machine |
|---|---|---|---|
| `month_end` | `5e56ff5` | 70141 | Tests loaded the other 16 cores during the first two rounds |
| `month_end --scale 10 --warm-up-clients 400` | `4f81c01` | 70113 | Tests loaded the other 16 cores |
| `tpch` | `4dbdfd0` | | Idle |
| `lookup flood cold_start large_result` | `3ea0fe1` | 70151 | Idle, with a new cluster for each run |
| `cold_start --scale 3 --clients 20` | `b36d8ce` | 70161 | The same |

![Times of Gangway and its peers](benchmarks-0.2.0/chart.svg)

| Measure | Gangway | Compared with | Result | Required, goal | Status |
|---|---|---|---|---|---|
| `month_end`: time to finish (s) | 5.5 / 4.4 / 3.1 | Trino 208 / 150 / 144 | 34x | 10x, 20x | Goal met |
| | | DuckDB 18.4 / 19.2 / 12.1 | 4.2x | 1x, 2x | Goal met |
| | | [Baseline](baseline.md) 7.3 / 6.8 / 4.1 | 1.5x | | |
| p99 (s) | 3.3 / 2.4 / 1.5 | Trino 176 / 131 / 114 | 54x | 10x, 20x | Goal met |
| | | DuckDB 8.8 / 9.0 / 5.7 | 3.6x | 1x, 2x | Goal met |
| p99 of giant queries, the class with the lowest ratio (s) | 4.5 / 3.4 / 2.2 | Trino 168 / 126 / 109 | 37x | 5x, 20x | Goal met |
| CPU in use while queries are queued (%) | 94 / 98 / 96 | | | 85, 95 | Goal met in two runs |
| Scale 10: time to finish (s) | 55 / 63 / 46 | DuckDB 267 / 243 / 250 | 4.6x | 1x, 2x | Goal met |
| p99 (s) | 40 / 43 / 28 | DuckDB 131 / 121 / 124 | 3.1x | 1x, 2x | Goal met |
| CPU in use while queries are queued (%) | 79 / 77 / 77 | | | 85, 95 | **Missed**, but [90 to 95 on an idle machine](flood-fairness.md#spare-drivers-at-scale-10) |
| `flood`: other teams' p99 (ms) | 71 / 72 / 28 | No flood 28 / 17 / 16 | 2.5 / 4.3 / 1.8x | At most 3x, 1.5x | **Missed in one run**, and by the ratio of medians |
| `lookup`: median (ms) | 4.7 / 4.4 / 5.2 | Baseline 5.4 / 5.3 / 5.3 | | 8, 3 | Required met |
| `cold_start`: cold CSV, thousand rows/s per core | 238 / 276 / 244 | Baseline 217 / 220 / 234 | | 250, 1,000 | **Missed** |
| Warm CSV | 512 / 543 / 531 | Baseline 505 / 528 / 507 | | 250, 1,000 | Required met |
| Parquet | 219 / 226 / 232 | Baseline 129 / 139 / 152 | | 250, 1,000 | **Missed** |
| Scale 3: cold CSV | 304 / 299 / 291 | Baseline 163 / 222 / 235 | | 250, 1,000 | Required met |
| Warm CSV | 391 / 415 / 324 | Baseline 289 / 272 / 446 | | 250, 1,000 | Required met |
| Parquet | 254 / 284 / 321 | Baseline 132 / 149 / 149 | | 250, 1,000 | Required met |
| `large_result` (s) | 4.6 / 4.7 / 4.6 | PostgreSQL 9.3 / 9.7 / 9.1 | 2.0x | 1x, 2x | Goal met |
| | | Baseline 6.7 / 6.8 / 6.0 | 1.5x | | |
| `tpch`, scale factor 10: geometric mean (ms) | 99 / 91 / 100 | Trino 1,553 / 1,421 / 1,418 | 14x | 2x, 4x | Goal met |

| Gangway at scale 1 | Runs |
|---|---|
| Cluster start (s) | 3.2 / 3.2 / 3.4 |
| Month-end without a warm-up (s); the baseline takes 13.0 to 13.1 | 8.2 / 6.4 / 7.4 |
| Longest admission wait (s) | 3.3 / 2.4 / 1.6 |
| Workers' CPU time over reserved thread time (%); up to 1,024 reserved threads share the 16 cores | 2.0 / 2.1 / 2.2 |
| Peak resident memory of the largest manager, coordinator and worker (MiB) | 233, 2,583 and 4,920 |

- Trino and Gangway both still got faster from run to run, so a longer warm-up would change the ratios. Gangway's slowest
  month-end run was 26 times as fast as Trino's fastest, and 2.2 times as fast as DuckDB's.
- Load rates are divided by all 16 cores, of which the Parquet load used 12 to 13.
- In one of two attempts at `tpch`, Gangway's load failed with "worker has died or restarted" while Trino warmed up on the
  same cores. The cause is unknown.
- Three of Trino's TPC-H answers differ from DuckDB's, because Trino rounds decimal quotients to fewer digits.
- ClickHouse and StarRocks are not compared. Debian 12 has only ClickHouse 18.16, a release from 2018, and no StarRocks.

## Method

All servers and the client share the CPUs given to `taskset`. The systems load the same generated rows, run the same
warm-up, and then alternate for three rounds, in which the others are idle. Every timed answer is compared with DuckDB's.
Latency runs from submission to the last row, and includes queueing.

| System | Configuration |
|---|---|
| Gangway | `gangway cluster start` with its defaults: 3 managers, 2 coordinators, 4 workers, 3 replicas, fsync |
| DuckDB 1.5.6 | In the client's process, tables in memory, one FIFO queue, one query per core with `threads=1` |
| Trino 476 | 1 coordinator and 4 workers, with 3/8 of the memory as heap. Uncompressed ORC, bucketed and sorted by the distribution column. One resource group per team, 24 running queries. `TrinoTuning` has all settings. |
| PostgreSQL 18 | 4 GB of shared buffers, tables frozen and analyzed |

| Measurement | Workload |
|---|---|
| `month_end` | 3,000 clients of 60 teams submit 6,000 queries from 17 templates: 70% narrow, 18% medium, 10% wide and 2% giant. Start times span 2 s, so no run can be shorter. Scale 1 is 21 million rows. Team sizes, customers and lanes follow a Zipf distribution. The warm-up is a trace of the same size with other literals. |
| `lookup` | After that warm-up, one client sends 300 lookups of four shipments, joined to two dimensions, 10 ms apart. |
| `flood` | After that warm-up, the teams send 200 queries per second for 5 s, none of them giant. This is repeated while another team submits 500 giant queries at once. |
| `cold_start` | A new cluster loads CSV through 12 `COPY` connections, runs month-end without a warm-up, loads the same rows from Parquet with one `gangway load` per table, and loads the CSV again. CPU seconds include the clients and the kernel. |
| `large_result` | One JDBC client reads all values of 10 million rows of 9 columns, with a fetch size of 10,000. |
| `tpch` | One stream of the 22 queries derived from TPC-H, after one untimed stream. Trino is tuned for a single stream. |

## SQL features

```sh
taskset -c 14-17 bin/benchmark features --feature-rows 10000,2000000 --seed 5150
```

This times 81 statements, one per feature, over web analytics tables with wide text, UUIDs, doubles and skewed keys.
DuckDB runs in the client's process, in memory, with all cores for each statement. A psql time includes starting the
process, and the HTTP client polls every 2 ms. Commit `b144c76` ran on 4 cores of a shared machine after one untimed
round, and every answer was right. Cells are the geometric mean in milliseconds of three rounds, during which Gangway was
still warming up. [features.tsv](benchmarks-0.2.0/features.tsv) has every statement.

| Rows | JDBC | psql | HTTP | DuckDB |
|---|---|---|---|---|
| 10,000 | 43 / 24 / 21 | 50 / 41 / 37 | 56 / 55 / 43 | 6.7 / 5.7 / 6.5 |
| 2,000,000 | 139 / 119 / 101 | 142 / 127 / 118 | 170 / 144 / 127 | 100 / 95 / 101 |

At 2 million rows through JDBC, 34 statements are faster than in DuckDB, 21 take up to twice its time, and 20 up to four
times. These are the other six:

| Statement | Median (ms) | DuckDB | Reason |
|---|---|---|---|
| `update` | 190 | 10 | Whole rows are written to three replicas, with fsync |
| `numeric_division` | 283 | 21 | Exact quotients; DuckDB divides doubles |
| `shared_with_item` | 430 | 54 | A `WITH` item runs once per reference |
| `intervals` | 200 | 39 | An interval is an object |
| `numeric_arithmetic` | 25 | 5 | Not profiled |
| `delete` | 49 | 11 | Replication and fsync |

## Operator scaling

```sh
export JAVA_HOME="$(bin/find-jdk)"
./mvnw test-compile -pl engine -am && bin/gangway --help
"$JAVA_HOME/bin/java" @conf/jvm.options @conf/engine-jvm.options -XX:+UseParallelGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch \
    -XX:+UseTransparentHugePages -cp 'engine/target/test-classes:cli/target/lib/*' gangway.engine.OperatorBenchmark
```

Cells are one driver's CPU nanoseconds per row, best of three, at the same commit and on the same machine. Linear scaling
gives equal cells at both sizes. The text rows include the cast. Ten times the rows take at most 12.3 times as long in
16 MiB, except for the aggregates with unique keys (17 and 14) and the text sort (16). In memory the worst ratio is 16.

| Operator | 1M rows | 10M rows | 1M rows in 16 MiB | 10M rows in 16 MiB |
|---|---|---|---|---|
| input only | 2.8 | 1.6 | 2.0 | 1.9 |
| filter | 3.2 | 3.4 | 3.3 | 3.0 |
| cast to text | 41 | 43 | 51 | 46 |
| top 100 | 3.4 | 2.6 | 4.1 | 2.8 |
| aggregate, 1,024 groups | 10 | 3.8 | 6.4 | 3.2 |
| aggregate, unique dense key | 54 | 34 | 27 | 47 |
| aggregate, unique sparse key | 86 | 98 | 50 | 71 |
| count distinct | 45 | 69 | 71 | 71 |
| median | 9.8 | 12 | 145 | 156 |
| self-join, dense key | 31 | 51 | 109 | 111 |
| self-join, sparse key | 103 | 154 | 138 | 156 |
| sort | 95 | 104 | 106 | 130 |
| rank, 1,024 partitions | 84 | 113 | 111 | 122 |
| self-join, text key | 230 | 283 | 528 | 494 |
| sort, text key | 275 | 341 | 228 | 361 |
| running sum, one partition | 224 | 268 | 296 | 365 |

One load each of 0.8 and 8 million rows at `4dbdfd0`, on 16 cores, took 0.4 and 1.9 s with `\copy`. With `gangway load`, it
took 3.8 and 11.0 s from CSV, and 2.5 and 4.4 s from Parquet.

## TLS and monitoring

Version 0.1.0 ran month-end at scale 1 on AMD EPYC virtual machines with 8 cores and 32 GiB. Each machine held the client
and a whole cluster: 3 managers, 2 coordinators and 4 workers. The variants alternated after a warm-up, and every answer
was correct. CPU time is that of the nine processes. It includes the 3,000 logins, which the time to finish does not.

| Variant | Time to finish (s) | Mean | CPU (s) | Mean |
|---|---|---|---|---|
| Machine 1, no credentials | 13.8 / 12.9 / 12.7 / 12.5 / 12.9 | 13.0 | 103 / 93 / 93 / 92 / 92 | 95 |
| TLS for clients and nodes | 14.8 / 14.1 / 13.0 / 13.4 / 12.1 | +4% | 124 / 116 / 110 / 113 / 104 | +20% |
| Machine 2, no credentials | 14.4 / 14.1 / 13.3 / 11.9 / 12.0 | 13.1 | 107 / 102 / 94 / 86 / 86 | 95 |
| TLS for clients and nodes | 16.3 / 15.9 / 13.1 / 13.3 / 12.3 | +8% | 136 / 126 / 107 / 108 / 102 | +22% |
| Machine 3, no console | 11.0 to 11.6 in eight runs | 11.3 | 80 to 84 | 82 |
| One open console | 10.5 to 12.1 in eight runs | −0.6% | 76 to 87 | −0.7% |

A script sent the overview page's requests every 2 s. The console should cost less than 2%, which is also the standard
error of that difference. The managers and coordinators, which serve it, used a mean of 12.7 CPU seconds in both variants.

With up to 2,800 tickets in flight, the slowest refresh of the console took 0.40 s. In three further runs that read seven
`gangway` tables every second, the slowest answer took 0.94 s: a scan of the whole history, of at most 30,000 tickets.

At `b36d8ce`, on 16 cores with 3,000 pgbench clients and a full history of 100,000 tickets, six counts of `gangway.tickets`
by state took 0.47 to 0.87 s. Sending the whole table, 70 MB, to psql took 1.4 to 2.1 s, which **misses** the target of 1 s.

## The managers alone

Three managers with fsync and a 1 GiB heap serve 8 simulated coordinators, 1,000 simulated workers and 500 teams, all on one
32-core AMD EPYC machine. A client releases each grant at once and submits again, so about 30,000 tickets are queued.

```sh
JAVA_HOME="$(bin/find-jdk)" ./mvnw package -pl cluster-tests -am -Dtest=ManagerBenchmark
```

| Measurement | Result | Machine |
|---|---|---|
| Grants per second, month-end widths | 34,170 / 34,669 / 40,728 | Idle |
| Grants per second, all 1,000 wide | 17,046 / 14,536 / 17,474 | Idle |
| Leader killed, to the next grant, 5 trials | 139 to 238 ms | 4 shared cores |
| Leader paused, to the next grant, 5 trials | 711 to 820 ms | 4 shared cores |
| Submission to a full queue, to SQLSTATE 53000 | p50 2.2 ms, p99 7.8 ms | 4 shared cores |
| CPU of an idle leader with 4 workers, 8 s after its start | 0.035 cores | 4 shared cores |

## Large clusters

The machines are AMD EPYC virtual machines with 8 cores and 32 GiB, whose speeds differ by up to a factor of 2. Traffic
passes through tunnels that use their cores, and a round trip takes about 3 ms. Nodes run as in
[deployment](../docs/operations/deployment.md), with TLS, and each machine has about 8 workers with `--cores 1 --audit`. The
workload is month-end with 3,000 clients, 60 teams and the limit of 48. Every answer was compared with DuckDB's, and none
was wrong. Cells list consecutive runs of one trace on a warm cluster, at commit `aec2bab` unless another is named.

### Scaling

Efficiency from 25 to 400 workers is **65%, which misses the target of 80%**. It is the rate of full-table scans from 256
clients, with data in proportion to the workers.

| Workers (machines) | Coordinators (machines) | Rows (millions) | Scans per second | Efficiency | Month-end (s) | Cold (s) |
|---|---|---|---|---|---|---|
| 25 (3) | 3 (1) | 21 | 622 / 592 / 555 | 100% | 7.3 / 10.1 / 6.0 | 15.0 |
| 100 (13) | 12 (2) | 83 | 563 / 554 / 581 | 95% | 12.1 / 11.5 / 10.9 | 20.3 |
| 400 (50) | 50 (10) | 333 | 409 / 380 / 386 | 65% | 17.3 / 18.1 / 18.7 | 28.1 |

```mermaid
xychart-beta
    title "Scanned rows per second relative to 25 workers: measured (bars) and linear (line)"
    x-axis "Workers" ["25", "100", "400"]
    y-axis 0 --> 16
    bar [1, 3.8, 10.4]
    line [1, 4, 16]
```

With 1,000 clients and a longer warm-up, it is 69%: 463 / 469 / 452 scans per second against 650 / 666 / 694. On 400
workers, drivers use about 55% of the cores, the tunnels 9% and I/O threads 5%. A quarter is idle, probably because
each scan waits for the slowest of about 170 workers. Month-end as a whole scales worse than its scans: on 400 workers
a shuffled row crosses the network twice, and on 25 a third of the rows stay on their machine.

With the data fixed at 83 million rows:

| Workers | Month-end (s) | p99 (s) |
|---|---|---|
| 25 | 23.0 / 21.3 / 18.4 / 19.0 | 13.3 / 13.6 / 11.2 / 11.3 |
| 100 | 12.1 / 11.5 / 10.9 | 8.2 / 9.2 / 6.9 |
| 400 | 4.5 / 4.2 / 3.7 / 4.0 | 2.3 / 2.5 / 2.0 / 2.0 |

Little is left to gain beyond 400 workers, because the clients' start times alone span 2 s.

### 400 workers, 50 coordinators and five managers

Each manager had its own 4-core machine. Three further closes on 333 million rows took 15.6 / 16.2 / 21.4 s, without an error.

| Measure | Result |
|---|---|
| p99 of narrow, medium, wide and giant queries, second run | 9.3, 9.3, 11.3 and 13.8 s |
| p99 of the best, the median and the worst team, second run | 0.5, 3.9 and 13.6 s |
| Longest admission wait, third run | 15.5 s |
| CPU per close, from the kernel's process counters | Workers 2,941 s, coordinators 87 s, managers 18 s |
| CPU in use, from the hypervisor | 68% on the median machine and 76% on the busiest, a worker's |
| Idle four-key lookup, median | 19.2 ms, of which five round trips are 16 ms. Target: 10 ms beyond them. |
| Idle count of 400 shards, median | 39.8 ms with all round trips. Target: 50 ms beyond them. |

For faults, 3,000 clients repeated their queries on 83 million rows, beside clients that wrote. The table shows the lowest
rate and the highest p99 among the 10 s windows during and just after each fault, from one run.

| Fault | Queries per second | p99 (s) | Failed month-end queries |
|---|---|---|---|
| None | 3,838 | 2.0 | 0 |
| Ten coordinators killed | 3,504 | 2.4 | 573 lost and 157 refused connections |
| Manager leader killed; another led after 0.13 s | 3,516 | 2.4 | 0 |
| 40 workers cut off for 18 s, on five machines that share no shard | 1,800 | 8.3 | 0 |
| 8 workers paused for 15 s | 2,140 | 6.6 | 0 |
| 1% loss of the packets from all workers | 3,941 | 2.0 | 0 |
| 8 workers added, in a second run | 3,359 | 3.4 | 0 |
| 4 workers drained, in a third run | 3,397 | 3.4 | 0 |

- The [history checker](../docs/architecture/promises.md#the-fault-harness) found no violation of P1, P2, P4, P5 or P6 in 591,016
  answers, 1,743 writes and all audit logs of the first run. Lost coordinators' threads were free after at most 1.0 s on the
  workers, and 6.9 s in the ledger. **P3 and the final recovery check did not run**, because the test's certificate lacked
  the host names that its HTTP clients needed. Their requests were removed from the history, and the recorder read only
  a sample of the ledger.
- All 533 confirmed inserts of the second and third run were stored whole.
- With four clients scanning 333 million rows, one machine's packets were delayed by 1 s. In windows of 10 s, p99 went from
  153 ms to 1,540, 1,041 and 90 ms, and the median stayed below 60 ms. Single queries are slow again whenever a coordinator
  retries that machine.

### 1,000 workers and 10 billion rows

125 machines each ran 8 workers with `--threads 64` and 2.5 GiB of heap, and one coordinator. Three more ran the five
managers. The build was about commit `4d9961a`. The machines generated 10.02 billion rows and loaded them in 363 s, in
`COPY` statements of 40 million rows. For the expected answers, DuckDB ran each query on 40 slices, whose results were merged.

| Month-end run | Time (s) | p99 (s) | Correct answers | Errors |
|---|---|---|---|---|
| Cold. One machine lost links for about 3 minutes, unplanned, and was then restarted. | 449 | 333 | 5,996 | 3 lost connections, and 40001 once |
| Warm | 259 | 162 | 6,000 | 0 |
| Ten coordinators and the leader killed, five machines cut off for 18 s, one paused for 15 s | 329 | 204 | 5,771 | 229 lost connections |

The 120 giant queries took 87% of the workers' time. No audit log exceeded 48 threads for a team or 64 in all, and nothing
remained reserved. Ten of 268 `COPY` statements failed with 40001 and were repeated. The
[fixes](large-clusters.md#ten-billion-rows) for these errors and the query's have not run at this size.

### Admission policies

32 workers on 8 machines, with `--cores 4 --threads 16` and a team limit of 8, ran month-end on 83 million rows. The
policies alternated on one cluster, in a test build of commit `a26e51e`.

| Policy | Time to finish (s) | p99 of all queries (s) | p99 of the median team (s) | Longest admission wait (s) |
|---|---|---|---|---|
| Shipped | 12.4 / 13.7 / 12.7 | 7.8 / 8.3 / 7.9 | 2.6 / 2.9 / 3.1 | 8.5 / 8.8 / 8.5 |
| Shipped, but vectors do not shrink under load | 15.9 / 17.1 / 17.8 | 9.8 / 10.6 / 11.0 | 4.9 / 5.0 / 5.1 | 10.6 / 11.8 / 11.9 |
| First-come retry | 12.1 / 13.5 / 13.1 | 6.7 / 7.4 / 6.4 | 6.7 / 7.3 / 6.3 | 7.9 / 12.8 / 12.0 |
| One global FIFO | 11.9 / 14.2 / 14.0 | 5.9 / 7.4 / 7.1 | 5.9 / 7.4 / 7.1 | 5.9 / 7.4 / 7.1 |

### Many workers on one machine

`gangway cluster start --workers 400 --coordinators 50` on 32 cores and 125 GiB, with a new directory, so the start
includes the training run. It then loads 21 million rows and runs month-end cold, with 3,000 clients. Memory is the peak of
the nodes' anonymous pages and page tables.

| Machine | Start (s) | Load (s) | Month-end (s) | Errors | Lease expiries | Memory (GB) | Peak threads |
|---|---|---|---|---|---|---|---|
| Idle; three starts, one close | 32.8 / 28.1 / 43.2 | 26 | 91 | 0 | 0 | 54.0 | 17,374 |
| Shared with a build | 57.5 | 54 | 136 | 0 | 0 | 59.8 | 17,255 |
| Other work held half of the cores | 56.4 | 58 | Stopped at 230 | | 0 | 50.1 | 17,181 |

## Faults

[Promises](../docs/architecture/promises.md#the-fault-harness) has the commands and the checks. Unless a row says otherwise,
commit `b36d8ce` ran on AMD EPYC virtual machines. A cluster has 3 managers, 2 coordinators and 4 workers of 12 threads,
with team limits of 2, month-end data at scale 0.005, data directories in memory and only the JVM's first compiler tier.

| Run | Result |
|---|---|
| `random`: 565 faults on eight clusters, two of them with 5 managers, on two machines of 8 cores | No violation, with 126,112 successful queries and 21,332 successful write requests. |
| `record`: 12 power losses and 10 partitions, with a 2-core machine for each node, on disk, with both compiler tiers | No violation, with 139,755 successful queries and 9,178 successful write requests. |
| `peak --pairs 3`: scale 1, 16 workers, on disk, with both compiler tiers, on 32 idle cores, before `d974921` | No wrong or failed query. p99 with the kill was 3.8, 3.4 and 3.3 s, against 3.1, 2.8 and 2.7 s: at most 1.26 times as long. In the first trace after the worker's restart, it was at most 1.18 times as long. |
| `soak --minutes 20`, on 6 cores | Passed, with no lease expiry in 353,407 queries. |
| `soak` at `d974921`: 30 minutes on 6 cores, 98% busy | **Failed**, on one wrong SQLSTATE, which `b36d8ce` corrects, and on one sample of 1,283 segments against a limit of 1,246, while compaction yielded to updates. No lease expired in 455,601 queries. Threads, file handles, tombstones, the Raft log and workers' heaps stayed level. A manager's heap stayed between 27 and 44 MiB after the first sample. A coordinator's rose from 19 to 33 MiB; it keeps an hour of queue history and HTTP results. |

Seconds from the loss of a coordinator until its threads are free, in 50 trials each of `reclaim` and `reclaim --silent`,
which shared 4 cores. The leader is also killed in 25 of them. The ledger is read every 250 ms. The workers' rows count
every grant, including those of short queries that end by themselves.

| Loss | Where | Minimum | Median | p90 | Maximum |
|---|---|---|---|---|---|
| Kill | Workers | 0 | 0.07 | 0.20 | 0.34 |
| Kill | Ledger | 5.6 | 6.0 | 6.4 | 6.6 |
| Kill | Ledger, leader killed | 5.6 | 6.0 | 6.2 | 7.1 |
| Pause | Workers | 0 | 0.26 | 5.9 | 6.2 |
| Pause | Ledger | 5.7 | 6.1 | 6.3 | 6.4 |
| Pause | Ledger, leader killed | 5.7 | 6.0 | 6.4 | 6.7 |
