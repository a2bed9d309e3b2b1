# Find the best p99 that an order can give the close, and the price of narrow queries' waits

## Problem and evidence

The full close took 9.5 s with a p99 of 6.1 s. Narrow queries' p99 was 41 to 51% of the time to finish. [More threads](short-queries.md#third-round) had lowered that, but raised the
overall p99 by a fifth, for no known reason.

## The best that any order can give

An ideal machine ran the 6,000 measured CPU times of one close (seed 90407), scaled to 8.6 s: one pooled CPU, no thread limits, exact sizes, and 30 ms from an answer to the client's next query. The 60 largest queries, which the p99
omits, are 36% of the work. In a colder close they were 29%, which gave the figures in parentheses. These are the best orders that we found, not proven minima.

| Order | p99 (% of the time) | Narrow p99 (%) |
|---|---|---|
| One FIFO queue, as in front of DuckDB | 55 (53) | 55 |
| Shortest first | 54 (59) | 0 |
| Short ones first, then FIFO | 71 (70) | 0 |
| FIFO, and exactly the 60 largest last | **32** (36) | 32 |
| Short ones first, then FIFO, and the 60 largest last | 39 (46) | 0 |
| **Equal shares of teams**, and FIFO with the 60 largest last in each | 43 (49) | 43 |
| **Equal shares**, and short ones first, then FIFO, and the 60 largest last in each | 51 (57) | 23 |

P7 divides the CPU by weight, and four teams have two thirds of the work. With short waits for narrow queries, the best p99 is therefore about 51 to 57% of the time, and it needs to know which 1% of the queries
to give up. A quarter of DuckDB's p99 is 3.1 to 4.2 s, or 33 to 45% of a close of 9.5 s. **No order that keeps the shares and the narrow goal reaches that; the close itself must fall to about 6 to 7.5 s.**

Each client sends its second query when its first is answered. A long second query ends at about the same time whenever it was sent, so each second that a narrow query saves is added to the latency of
its successor. Holding every answer for 2.7 s gives the ideal machine a p99 of 28%, and a close that is 12% longer. That games the measure, and was not built.

## A model with the real schedulers

A discrete simulation ran `AdmissionScheduler` and four `RunQueue`s of eight cores on the same CPU times, with 15 to 50 ms per message and no stages. It reproduced the p99 with 256 and 1,784
threads, 65% and 71%. Cells are means of six permutations of the trace, with 50 ms and 256 threads, in seconds of a close of 9.6 to 10.1 s.

| Model | p99 | Narrow p99 | Median team's p99 |
|---|---|---|---|
| Before | 5.79 | 2.92 | 4.00 |
| Loans to long queries for 1 s instead of 3 s | 5.71 | 2.60 | 2.56 |
| **And a deadline of 10 times the size instead of 40** | 5.41 | 2.70 | 2.55 |
| No loans to long queries, with that deadline | 5.36 | 2.63 | 1.62 |
| That, and other loans go to the earliest deadline of any team | 5.39 | 2.15 | 3.15 |

The last row lengthened the close by 5%. Without loans to long queries, the narrow p99 rose from 1.1 to 3.1 s where the teams' limits bind. Deadlines that grow faster or slower than the size, quanta of 50 or 1,000 ms,
and an order by size among short queries gained nothing.

## Measurements

The full close at scale 1 with seed 51877, on four workers and a quiet 32-core machine. Three clusters each ran two closes to warm up, and then the rows in order, switched while running. Every answer was right.

| Option | Threads | Time (s) | p99 (s) | Narrow p99 (% of the time) | Median team's p99 (s) |
|---|---|---|---|---|---|
| Before | 256 | 9.9 / 9.1 / 8.8 | 6.8 / 6.2 / 5.8 | 35 / 31 / 32 | 5.2 / 4.8 / 4.9 |
| [Learned CPU times](learned-cpu-times.md) | 256 | 10.0 / 8.8 / 8.0 | 6.7 / 5.9 / 5.4 | 33 / 33 / 32 | 5.2 / 4.7 / 4.5 |
| And loans to long queries for 1 s | 256 | 10.0 / 8.7 / 7.7 | 6.5 / 5.7 / 5.0 | 33 / 31 / 34 | 3.9 / 3.3 / 3.5 |
| **And a deadline of 10 times the size** | 256 | 9.6 / 8.7 / 8.1 | 5.8 / 5.3 / 4.9 | 35 / 36 / 32 | 3.8 / 3.5 / 3.6 |
| The same | 768 | 9.4 / 9.1 / 8.3 | 6.4 / 6.0 / 5.6 | 22 / 21 / 27 | 3.7 / 3.6 / 3.6 |
| The same | 1,784 | 9.6 / 9.5 / 9.0 | 6.6 / 6.5 / 6.2 | 31 / 24 / 24 | 4.1 / 4.1 / 3.9 |
| With loans for 0.3 s | 1,784 | 9.2 / 9.4 / 8.7 | 6.5 / 6.4 / 6.0 | 32 / 33 / 40 | 3.6 / 3.7 / 3.3 |
| `fair`, before | 256 | 8.2 / 8.3 / 7.9 | 5.8 / 5.7 / 5.6 | 8.1 / 7.0 / 7.9 | 2.9 / 2.6 / 2.6 |
| `fair`, with all three | 1,784 | 9.0 / 9.3 / 8.4 | 6.3 / 6.5 / 5.8 | 12 / 12 / 12 | 3.2 / 3.4 / 3.1 |

The p99 fell from 67 or 68% of the time to 60 or 61%, and the median team's by a quarter. The median giant query took 5.6 / 5.0 / 4.8 s, against 5.7 / 5.1 / 4.7 s before.

## Why more threads raise the p99

There are two causes. One is the closed loop above, which the model puts at 5%, and which no order removes. The other is that a full worker had lowered most vectors to one thread. With spare capacity they keep
their threads, more queries start at once, and the close takes 5 to 10% longer.

A *saturation rule* removed the second: a small ticket gets its minimal vector once the workers average 128 reserved threads, and a long query gets no first 2 ms while more teams are runnable than the worker has cores.
The setting was the same, with seed 60413 and a later engine. The host was busy during the first cluster, above all in its row with 1,784 threads.

| Threads | Time (s) | p99 (s) | Narrow p99 (% of the time) |
|---|---|---|---|
| **256** | 9.9 / 8.3 / 8.3 | 6.1 / 5.2 / 5.4 | 42 / 37 / 36 |
| 512 | 9.5 / 8.3 / 8.4 | 6.5 / 5.4 / 5.7 | 29 / 22 / 26 |
| 512, with the rule | 9.4 / 8.0 / 8.2 | 6.7 / 5.2 / 5.6 | 21 / 17 / 16 |
| 1,784, with the rule | 13.0 / 7.9 / 8.5 | 7.8 / 5.4 / 6.0 | 30 / 17 / 23 |
| **256, `fair`** | 8.4 / 7.8 / 7.6 | 5.9 / 5.3 / 5.2 | 10.0 / 7.8 / 11.3 |
| 512, `fair`, with the rule | 8.3 / 7.6 / 7.5 | 5.6 / 5.2 / 5.1 | 12 / 12 / 12 |

## Decision

The shorter loans and deadline stay. **The default stays 256 threads, so the narrow goal of 30% is missed under FIFO**, and `fair` is near its 8%. With the rule, 512 threads halve the narrow p99 for -1 to 9% of the overall one.
That is the best candidate for a default by memory. The rule was only a prototype with a fixed threshold: it needs one by cores, and a new policy version.

## A colleague's report

It was sent three times from 0.5 s after another user's 100 copies, in six floods on the quiet machine. Cells are the median and range of its time over its idle time.

| Option | An aggregation of 45 to 56 ms | A shuffle join of 66 to 76 ms |
|---|---|---|
| **Normal, with its 8 threads divided among its tasks** | 3.5 (1.0 to 8.0) | 6.1 (3.7 to 9.5) |
| Each task may use all 8 in turn | 4.0 (1.9 to 5.7) | 5.3 (1.8 to 8.5) |
| That, urgent, and a sixteenth instead of a quarter for overdue queries | 4.2 (0.9 to 7.2) | 6.0 (3.7 to 7.8) |

**The goals of 3 and 2 are missed.** Commit b6bd0e4a has both options, and the commit that adds this section removes them. Neither threads nor the share of the CPU explain the 150 to 350 ms that the flood adds.
Its collection pauses and the queues of the exchanges are the next suspects, and were not measured.

## Second round: the saturation rule, and 320 threads

The rule was built with a threshold of 16 reserved threads for each core. Two benchmarks (seeds 48271 and 69621) each ran three clusters of four workers on a 32-core machine. A cluster ran two closes to warm up, and then the rows,
switched while running, in reverse order on the second cluster. The workers had 1,784 threads, and the managers lowered that capacity. Every answer was right. **The host was overloaded during the first cluster of the second benchmark**, whose times
are in parentheses.

| Threads | Time (s) | p99 (s) | Narrow p99 (% of the time) | Median team's p99 (s) |
|---|---|---|---|---|
| *First benchmark:* 256, without the rule | 7.8 / 7.4 / 7.5 | 4.65 / 4.36 / 4.43 | 39 / 33 / 39 | 3.1 / 2.9 / 3.1 |
| 512 | 8.2 / 7.4 / 7.6 | 5.61 / 4.84 / 5.14 | 15 / 14 / 15 | 3.4 / 3.0 / 3.2 |
| 512, and no first 2 ms among many teams | 8.5 / 7.1 / 7.4 | 5.50 / 4.78 / 5.01 | 16 / 16 / 18 | 3.2 / 2.9 / 3.0 |
| That, and loans to long queries for 0.3 s | 6.8 / 7.6 / 7.2 | 4.46 / 4.99 / 4.73 | 36 / 29 / 31 | 2.3 / 2.6 / 2.3 |
| 384, a threshold of 8, no first 2 ms | 10.6 / 7.4 / 7.2 | 6.54 / 4.88 / 4.84 | 23 / 21 / 18 | 3.3 / 2.9 / 3.0 |
| 1,784, likewise | 6.9 / 7.6 / 7.2 | 4.65 / 5.10 / 4.90 | 14 / 14 / 15 | 2.8 / 3.2 / 2.8 |
| *Second benchmark:* 256, without the rule | (10.7) / 7.5 / 8.0 | (6.71) / 4.52 / 4.96 | 35 / 39 / 43 | (4.0) / 3.2 / 3.4 |
| 256, a threshold of 8 | (16.0) / 7.3 / 7.2 | (9.78) / 4.53 / 4.45 | 40 / 31 / 34 | (5.6) / 3.1 / 3.1 |
| **320** | (10.6) / 7.5 / 7.2 | (6.84) / 4.75 / 4.56 | 29 / 27 / 25 | (4.3) / 3.2 / 3.2 |
| 512 | (9.5) / 7.5 / 7.0 | (6.62) / 5.21 / 4.82 | 24 / 18 / 17 | (3.6) / 3.3 / 3.0 |
| 512, a deadline of 4 times the size | (15.4) / 7.4 / 7.2 | (9.76) / 5.15 / 4.97 | 24 / 20 / 18 | (5.0) / 3.3 / 3.3 |
| 512, of 25 times | (15.0) / 7.6 / 7.0 | (10.69) / 5.34 / 4.76 | 33 / 18 / 17 | (6.2) / 3.3 / 3.1 |
| 512, loans to long queries for 0.6 s | (13.6) / 7.7 / 6.9 | (9.86) / 5.35 / 4.86 | 36 / 27 / 30 | (5.5) / 2.9 / 2.8 |

The p99 is 59 to 63% of the time with 256 threads, 63 to 65% with 320, and 65 to 70% with 512 or more. No setting of the workers' order changed that, as the closed loop predicts. **The default is 320**, the fewest that meet the narrow goal. Its p99 in seconds is
within the spread of 256, and a cost of up to 5% is not excluded. Workers with less than 640 MiB keep fewer. The second half of the prototype's rule, no first 2 ms, gained nothing and was not built.

The rule as built exempts a team with fewer tickets than a worker has cores. Otherwise one other team's flood would leave a light team one thread on a worker with two cores. The rows above had no such exemption.

### `fair` still misses its 8%

The last two columns are means over the narrow queries between their p98 and p99.5, which use 1 to 7 ms of CPU time and arrive in the first second.

| Option | Narrow p99 (% of the time) | Queued (ms) | After the grant (ms) |
|---|---|---|---|
| 256, without the rule | 10.2 / 10.4 / 10.0 | 500 to 590 | 110 to 160 |
| That, and no deferred commits | 8.6 / 11.6 / 10.8 | 580 to 700 | 110 to 160 |
| 512, no first 2 ms | 13.3 / 13.7 / 14.9 | 650 to 770 | 230 to 290 |
| 512, and long tickets limited to a quarter of the team's limit while saturated | 13.8 / 12.6 / 13.8 | 340 to 650 | 420 to 630 |
| That, and no deferred commits | 13.9 / 11.8 / 13.1 | 300 to 650 | 210 to 550 |
| 512, a threshold of 4, short up to 60 ms, no loans to long queries | 21 / 22 / 22 | 1,100 to 1,230 | 240 to 320 |

More room for short tickets only moves their wait from the queue to the workers. The short queries of the first second probably saturate the machine by themselves, so the remaining lever is their CPU time. `fair` was not timed with 320 threads, and is likely a point worse than with 256.

### Where a colleague's report loses its time

The workers logged each query's CPU time, its threads' waits for a core, and the collection pauses during it. The report was repeated from 0.3 s after the flood until 60 of the 100 had ended, 3 to 21 times in each of three floods. Cells are each flood's median over the idle time.

| Option | `network_activity`, idle 44 to 59 ms | `underpriced_accounts`, idle 63 to 92 ms | Pauses on the worst worker (ms) |
|---|---|---|---|
| Before | 6.8 / 6.2 / 5.6 | 4.2 / 4.7 / 4.2 | 30 to 70 |
| Urgent, a twenty-fifth for overdue queries, and new drivers every 250 µs | 7.6 / 5.1 / 6.2 | 4.3 / 4.6 / 4.5 | 25 to 66 |
| That, and the flood restricted to one core | 3.6 / 3.6 / 3.3 | 2.9 / 3.1 / 3.0 | 2 to 23 |
| **Planned as for an idle cluster** | 3.1 / 2.7 / 2.3 | 2.3 / 2.9 / 2.3 | 18 to 66 |
| That, urgent, with the twenty-fifth and the new drivers | 3.1 / 3.3 / 3.5 | 2.7 / 2.6 / 2.2 | 33 to 66 |
| **That, and the flood restricted to two cores** | 1.7 / 1.5 / 1.6 | 1.2 / 1.3 / 1.3 | 15 to 22 |

The slowest single runs took 4.1 to 7.0 times the idle time with the new plan, and 2.8 to 5.4 times with the restriction too.

**Half of the loss was the plan.** The report took three times its idle time even with the workers to itself, and the join used twice the CPU time on each of its workers: it had the [plan for a busy cluster](consolidated-plans.md), with few tasks on few workers. `BacklogBypass` now
hides the backlog from the planner. The rest is the flood's collection pauses, and its competition for cores and memory. An urgent query now restricts the flood to a quarter of the cores for up to 250 ms, while no other team is busy. The twenty-fifth
and the new drivers gained nothing by themselves and were not kept, so the restriction as built is not exactly the last row, and was not timed on the quiet machine.

## Third round: shorter waits under `fair`

The slowest narrow queries were mostly those of the largest team, which sends a fifth of all queries. Its short tickets had 12 threads on each worker, and each held its threads for over 100 ms, so they queued. Three things delayed them on the workers. Loans went
to the long queries of teams with a queued short ticket, although under `fair` those block none. Overdue long queries took a quarter of the turns that their team had borrowed. And in the first second every team is light, also with a long query.

Three clusters ran on a quiet 32-core machine with seed 77431 and the default of 320 threads. The rows were switched while running, in reverse order on the second cluster. Every answer was right. The last two columns are means over the
queries of at most 7 ms of CPU time between their p98 and p99.5.

| Option | Time (s) | p99 (s) | Narrow p99 (% of the time) | Queued (ms) | After the grant (ms) |
|---|---|---|---|---|---|
| `fair`, before | 7.8 / 7.1 / 6.7 | 4.98 / 4.57 / 4.55 | 10.3 / 11.1 / 12.4 | 630 to 650 | 120 to 190 |
| Without those three delays | 7.8 / 6.8 / 6.9 | 5.06 / 4.44 / 4.53 | 8.1 / 8.7 / 7.9 | 480 to 530 | 50 to 80 |
| That, and half of the limit for short tickets | 7.4 / 6.7 / 7.0 | 4.95 / 4.40 / 4.54 | 6.3 / 6.9 / 7.9 | 340 to 370 | 100 to 160 |
| Without the delays, and short tickets start by size | 7.0 / 7.1 / 6.9 | 4.76 / 4.40 / 4.47 | 12.7 / 12.1 / 11.3 | 630 to 720 | 60 to 70 |
| FIFO, without the second and third delay | 7.2 / 7.2 / 7.0 | 4.55 / 4.49 / 4.35 | 32 / 30 / 31 | 2,100 to 2,300 | 20 to 40 |

The three delays were removed together, so their own gains are unknown. More threads for short tickets had gained nothing in the second round, because the workers then delayed them instead.

The first two delays are removed. **The third stays:** without its light turns, a lender got no CPU time at all for up to 3 s, where it now keeps a quarter of its share. `RunQueueTest` caught that. Commit c5865ced has that rule and the order by size, and 4d79965a removes them.
Long tickets keep two threads for each core, up to the earlier three quarters, because 24 threads would leave cores of a larger worker idle. That changes nothing on workers with 8 cores.

The code as built (3eb021a1) then ran on three new clusters with seed 81239. The host was contended during the first.

| Order | Time (s) | p99 (s) | Narrow p99 (% of the time) | Queued (ms) | After the grant (ms) |
|---|---|---|---|---|---|
| FIFO, third close | 9.1 / 7.8 / 7.8 | 5.61 / 4.79 / 5.02 | 31 / 29 / 33 | 2,810 / 2,230 / 2,530 | 20 to 30 |
| `fair`, fourth | 8.6 / 7.0 / 7.6 | 5.62 / 4.75 / 5.18 | 18.3 / 10.7 / 10.7 | 1,260 / 510 / 520 | 280 / 230 / 270 |
| FIFO, sixth | 8.4 / 7.2 / 7.2 | 5.25 / 4.60 / 4.58 | 31 / 30 / 28 | 2,480 / 2,170 / 2,000 | 20 to 30 |

**`fair` still misses its 8%, and the three kept changes show no gain without the dropped rule,** although the seeds differ. They move about 100 ms from the queue to the workers. The light teams' long queries are therefore probably the delay that matters. The next thing to try
is to deny them only their burst, or to defer their quarter by half a second, which would keep that quarter.

In the same clusters, a colleague's two reports took 2.5 / 2.4 / 2.2 and 2.5 / 3.1 / 3.5 times their idle times at the median, and 1.7 / 1.4 / 1.3 and 1.7 / 1.5 / 1.7 when urgent. The slowest single runs took 6 times, with either priority.

## Fourth round: capacity on 400 workers

On 400 and 1,000 one-core workers, up to 2,000 tickets queue while a fifth to a third of the cores idle. At the peak of a warm close on 400, every team's head waited for **worker capacity**, not for its team's limit.
The median worker had 110 reserved threads and the fullest 278, of 320 with the floor. On the three fullest, half were those of queries 30 to 59 workers wide, which read the tables of 40 shards. A grant keeps its threads until
its slowest worker has finished, so on 1,000 workers the mean one had 13 drivers for about 130 grants. After the peak, the largest teams reach their limit of 48 on one worker, with a median of 12 to 22.

| Threads, in closes 2 to 5 of one start each | Time (s) | p99 (s) |
|---|---|---|
| **320** | 6.2 / 6.0 / 6.8 / 5.5 | 4.1 / 4.0 / 4.4 / 3.4 |
| 1,024 | 6.7 / 6.7 / 6.5 / 6.1 | 5.0 / 4.7 / 4.8 / 4.1 |

The answers that were compared were right, and the third close of each row had about 55 repeated attempts. More threads took the median from 1.1 to 0.7 s, and raised the p99 as they do on one machine, so the default stays. Over half of the 120 slowest queries are
giants, which wait for cores more than for admission. Choosing replicas by their reserved threads was not built, because it too would only admit more at once.

## A full-width query under a longer flood

These are the longest waits in seconds in the simulator's traces, with a flood of 600, 1,200 and 2,400 s. A starved query's would double each time.

| Trace | FIFO | `backfill` | `fair` |
|---|---|---|---|
| Its own team's flood | 8.2, 8.6, 8.6 | 8.4, 8.9, 8.9 | 12.3, 12.8, 12.8 |
| Other teams' flood | 6.0, 6.0, 6.0 | 14.1, 14.9, 15.8 | 5.9, 5.9, 5.9 |
| Mixed widths | 80, 80, 80 | 443, 451, 451 | 94, 96, 98 |

## Wrong guesses

- **Loans to the queries that block a queue are free.** Their second and third seconds gained narrow queries nothing at 256 threads, and cost the median team over a second.
- **Of three changes that were timed together, the smallest can be dropped.** It was probably the one that gained.
- **Shortest first among short tickets helps narrow queries.** It raised their p99 by half, probably because the largest narrow estimates then wait for all smaller ones.
- **A colleague's report is short of threads or of CPU**, or waits in the exchanges' queues. It was short of tasks.
