# Shorten the close's p99 within FIFO order and fair shares

## Problem and evidence

On the full close, the p99 of 0.2.0 was about three quarters of its time to finish, and narrow queries' p99 was nearly the
same. One FIFO queue in front of DuckDB has a p99 of half its time to finish, because each client sends two queries in turn.

In one replay at scale 0.1, 147 of the 150 slowest queries were first queries of the three teams with most work.
Such a query waits in its team's queue until the team has done half of its work, and with equal shares that happens only
after most other teams have finished.

## Options

A fluid model of one worker, with the real traces, per-template CPU times and noisy estimates, selected the candidates. It
gives 70% for the old order, as measured. All cells are percentages of the time to finish.

| Model of the full close | p99 | Narrow p99 | Median team's p99 |
|---|---|---|---|
| Deadline from the grant (0.2.0) | 70 | 63 | 21 |
| Deadline from the submission | 62 | 57 | 23 |
| And earlier deadlines for queries that block a long queue | 63 to 68 | 62 to 68 | 23 |
| Or one thread per worker under load | 60 | 53 | 23 |
| Or earliest deadline across teams, while no team is 1 s behind its share | 55 | 51 | 30 |
| The same with 2 s, and one thread per worker | 58 | 41 | 39 |

On real processes: 4 workers, 2 coordinators, 1 manager and 3,000 clients on 16 cores of an otherwise idle machine, whose
other 16 ran the other trace. The full close had scale 0.2 and month-end scale 1.5, with seed 5. Options were switched on
running clusters, after one warm-up replay, and every answer was right. A cluster ran the first or the last three rows in
order, so later rows of each three are warmer.

| Option | Full close: time (s) | p99 (%) | Narrow p99 (%) | Month-end: time (s) | p99 (%) | Narrow p99 (%) |
|---|---|---|---|---|---|---|
| Deadline from the grant | 9.2, 8.8 | 69, 71 | 66, 68 | 10.4, 9.8 | 52, 51 | 41, 45 |
| **Deadline from the submission** | 8.7, 8.4 | 62, 66 | 60, 64 | 9.9, 9.6 | 55, 51 | 43, 39 |
| And half of the CPU lent by deadline | 8.6, 8.2 | 63, 65 | 60, 61 | 9.5, 9.1 | 57, 56 | 41, 46 |
| Or one thread per worker under load | 8.9, 8.6, 8.6 | 69, 68, 71 | 64, 65, 66 | 9.9, 10.2, 9.5 | 51, 51, 51 | 40, 39, 39 |
| That, and three quarters lent, with four times the lead | 10.3, 8.4, 8.0 | 64, 67, 71 | 58, 60, 61 | 11.0, 9.6, 9.1 | 48, 53, 51 | 39, 45, 43 |
| That, and slices of 10 ms | 9.8, 8.0, 7.3 | 66, 66, 68 | 62, 58, 60 | 10.5, 9.4, 8.4 | 58, 49, 55 | 39, 41, 52 |

## Decision

The deadline counts from the submission (ed9f156). It costs nothing and leaves the shares as they are. e564ec0 has lending and
serialized plans, and 37a63bc removes them: their gain is within the noise, and lending delays small teams and weakens weights.

The goal of a narrow p99 of 40% is missed on the full close, and month-end is at its edge. No option reached it in the model
either. A narrow query cannot start before the earlier tickets of its team, of which only 48 run at once, so most of their
work must be done first. Only `backfill`, a higher limit or a higher weight for the large teams removes that wait.

## Wrong guesses

- **Favouring the queries that block a queue frees the narrow ones behind them.** In the model it made both p99s worse. The
  blocking queries are the giants, which are otherwise the 1% that the p99 omits.
- **Lending gains 7 points, as in the model.** It gained none. A probable cause is that the model has no latency between a
  release and the next start, whereas a large team with a few threads is bound by that latency and not by its CPU share.
- **The scheduler takes a tenth of a worker's CPU**, as a profile on a busy machine showed. Its two reads of the thread's CPU
  clock per switch take 0.7 µs each. The kernel probably preempts at that system call, and the sampler counts the wait.
