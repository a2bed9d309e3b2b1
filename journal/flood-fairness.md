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
