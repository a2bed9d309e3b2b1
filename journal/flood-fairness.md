# Keep other teams fast during one team's flood

## Problem and evidence

While one team ran giant queries on 50 connections, the p99 of 20 other teams was four times as long as without it. Each
of those teams had one client, which ran month-end's other queries with pauses of 0 to 120 ms.

## Options

Month-end at scale 1, with 4 workers, 2 coordinators, 3 managers and a JDBC client on 16 cores of a 32-core virtual
machine. Another option ran on the other 16 cores. Each row is one fresh cluster. A flood measurement lasted 4 s, about
1,000 queries, so its p99 is rough. The client did not check answers.

| Option | Others' p99 without and with the flood (ms) | Ratio | Third replay: makespan, p99 (s) |
| --- | --- | --- | --- |
| 8 drivers per worker | 21.1, 88.0 | 4.2 | 8.39, 4.96 |
| | 18.8, 74.3 | 4.0 | 7.84, 4.87 |
| 8 drivers, credit | 20.1, 69.2 | 3.4 | 8.48, 5.28 |
| 8 drivers, credit, workers under `nice -n 10` | 22.0, 61.2 | 2.8 | 7.74, 5.47 |
| **4 drivers** | 18.3, 42.7 | 2.3 | 7.59, 4.70 |
| 4 drivers, credit | 23.6, 52.4 | 2.2 | 9.42, 6.62 |
| | 21.6, 41.5 | 1.9 | 8.52, 6.02 |
| 4 drivers, credit, huge pages | 20.1, 53.6 | 2.7 | 8.90, 5.83 |
| 4 drivers, credit, workers under `SCHED_IDLE` | 20.6, 57.9 | 2.8 | 9.31, 6.51 |

With *credit*, an idle team could fall 100 ms of CPU time behind the others, and its queries then gained drivers at once.
Commit ed23f1a adds it, and 378bf19 removes it.

## Decision

A local worker runs as many drivers as its share of the cores. With twice as many, the kernel chooses among them, and it
does not know teams. The cost is idle cores while queries are queued: mostly 4 to 12% per half second, against 0 to 8%.
Shares below four cores are still doubled, which was not measured.

The ratio remains above the goal of 1.5. A narrow query's median grows from 4.4 to 12.6 ms, although it should wait well
under 1 ms for a driver's slice to end. The probable cause is its 15 or so thread wake-ups in the client, coordinator,
managers and workers, each of which waits for a busy core. Coordinators and managers on their own cores would test that.

## Wrong guesses

- **Equal shares limit the ratio to 2, so light teams need a credit.** It lowered the flood p99 only with 8 drivers, and
  made month-end's p99 6 to 40% longer.
- **Idle priority for workers removes the wake-up delay at no cost.** The narrow median fell to 9.4 ms, but p99 rose, and
  about a fifth of the CPU time was unused.

## Second round

The traffic of `bin/benchmark flood`, on 16 cores beside another cluster, with a client that did not check answers. Each
row is one measurement of 1,000 queries, and each group is one cluster. Cells are milliseconds without and with the flood.

| Group | Option | Median | Median of wide queries | p99 | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.1.0's scheduler, directly after the warm-up | 7.5, 13.5 | 16.5, 32.2 | 24.1, 93.9 | 3.9 |
| | [Shortest query first](driver-scheduling.md#later-measurements) inside a team | 6.2, 10.4 | 15.0, 29.3 | 24.7, 44.5 | 1.8 |
| | And a credit of 30 ms per worker, with preemption | 5.3, 10.5 | 12.9, 22.1 | 19.8, 37.9 | 1.9 |
| | And kernel time slices of 20 ms for carriers | 6.5, 10.7 | 16.6, 24.5 | 27.1, 46.2 | 1.7 |
| 2 | Order, credit and the [JVM options](jvm-options.md) | 5.6, 9.4 | 14.6, 17.4 | 21.8, 27.9 | 1.3 |
| 3 | With ZGC | 6.4, 11.8 | 15.8, 25.2 | 24.7, 47.1 | 1.9 |
| 4 | With Shenandoah | 4.7, 9.7 | 12.6, 18.1 | 18.3, 50.8 | 2.8 |
| | And carriers at nice 10 | 4.9, 7.9 | 12.4, 15.5 | 18.5, 28.7 | 1.6 |
| 5 | With a fixed young generation | 4.8, 9.1 | 13.5, 16.5 | 20.1, 40.6 | 2.0 |
| | And carriers at nice 10 | 5.3, 7.8 | 14.5, 15.0 | 22.3, 32.3 | 1.5 |

The order, a credit of 8 ms per core, and a lower priority for carriers were kept. Unlike the first credit, this one is
about one wide query's work, and it preempts within 250 µs. Month-end took 5.7 s with it, and its p99 was 3.4 s, both
within the range of the runs without it.

Carriers get nice 5, not the measured 10, so that they keep a quarter of a core that another busy program shares. Only
carriers change, so the worker's own I/O, timer and compiler threads gain too.

In [three alternating runs](control-path-cost.md#version-020-against-010), the ratio was 2.18, 1.95 and 1.92 for d0da908,
and 1.60, 1.42 and 1.47 for b6c3193, whose p99 grew from 16 or 17 ms to 24 or 25 ms. The median meets the goal narrowly. A
wide query now slows by 30%, but the median query still doubles, from 4 to 8 ms.

## Spare drivers at scale 10

Month-end at scale 10 used only 77 to 79% of 16 cores while other work loaded the machine's other 16. The guess was that
a worker with exactly its share of drivers cannot use the cores that a slower one leaves idle. Commit 8bded2c gives each
worker a fifth driver. Alternating runs on an idle machine, with 1,500 clients and unchecked answers:

| Drivers per worker | Time to finish (s) | CPU in use, mean of 2 s samples (%) | Others' p99 during a flood at scale 1 (ms) |
| --- | --- | --- | --- |
| 4 | 24.5 / 22.1 / 20.2 | 90 / 95 / 95 | 116 / 32 / 34 |
| 5 | 20.8 / 20.6 / 19.6 | 97 / 97 / 97 | Not measured |
| 6 | Not measured | | 43 / 47 / 49 |

The idle cores came mostly from the contended machine. The gain is within the range of the runs, and more drivers cost
flood latency, so 3ea0fe1 removes the change.

## Third round: 8 cores

In 0.3.0, a flood raised the others' p99 from 10 to 100 ms. Safepoint logs showed why: the workers paused 69 times in 15 s, for 40 ms on average
and 127 ms at most, and a quarter of the queries overlapped a pause. Each young collection copies about 150 MB of the giants' tables. The other queries' p99 was still 43 ms.

The workers now have [two kinds of carriers](driver-scheduling.md#the-workers-own-carriers). On one cluster, with 2,000 unchecked queries per row:

| Background carriers | Median (ms) | p99 (ms) | p99 outside pauses (ms) |
|---|---|---|---|
| No flood | 5.8 | 11 | 11 |
| Nice 5 | 13.8 | 86 | 37 |
| **Nice 10** | 11.5 | 74 | 32 |
| And kernel slices of 50 ms | 9.6 | 83 | 39 |
| And 2 per worker, not 4 | 7.3 | 72 | 28 |
| Nice 19, with those slices | 7.6 | 74 | 33 |
| `SCHED_IDLE` | 6.9 | 49 | 26 |

Nice 10 stays, because a starved carrier delays its whole JVM: at nice 19, cold workers needed 7 to 16 ms on average to reach a safepoint.

Only a concurrent collector removes the pauses. These are runs of `bin/benchmark flood`, on two machines whose idle p99 drifted from 11 to 25 ms:

| Workers' collector | Drivers per worker | p99 with the flood (ms) | Ratio |
|---|---|---|---|
| **Parallel** | 4 | 106, 119 | 7.2, 8.4 |
| Shenandoah | 4 | 50, 50 | 4.2, 3.3 |
| Shenandoah | 2 | 37, 37, 34, 33 | 1.4, 1.6, 1.5, 2.3 |
| ZGC | 2 | 27, 26, 37, 33 | 2.3, 2.2, 2.1, 2.0 |

G1 with a goal of 5 ms paused for 105 ms on average in one cold trial. In full closes that spilled, ZGC's workers used 313 and 283 CPU seconds against 267 and 250.
Its heap had no huge pages there. Shenandoah's used 195 and 165, against 169 and 154 in an earlier build.

The close is the main job, so the parallel collector stays the default, and **the goal of 2 is missed**. `conf/low-pause-worker-jvm.options` selects ZGC.

| acc8c9c2, seed 70451, 5,000 checked samples per run | p99 without the flood (ms) | With it (ms) | Ratio |
|---|---|---|---|
| Parallel | 38 / 26 / 18 / 14 / 14 | 184 / 104 / 150 / 179 / 123 | 4.8 / 3.9 / 8.6 / 13.0 / 9.1 |
| ZGC | 19 / 16 / 19 / 19 / 19 | 60 / 53 / 58 / 55 / 59 | 3.1 / 3.3 / 3.1 / 2.8 / 3.1 |

A local cluster keeps 4 drivers per worker on 8 cores. Two left the closes unchanged, but would halve a single worker's parallelism, and did not reach the goal in every run either.
Reusing the engine's large arrays, so that collections become rare, would remove the trade-off.

Wrong guess: the scheduler's order or slices decide the p99 during a flood. With the default collector, the new carriers did not improve the ratio at all.
