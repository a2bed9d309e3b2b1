# Lose a machine or a rack on 400 workers, beside writers

## Question

On one machine, [a lost host](machine-loss.md) and [a lost rack](racks.md) fail no query. Does that hold on a real network at the peak of a full close, and is every confirmed write kept? The targets are no failed query, no healthy worker
marked dead, at most 1.5 times the time and the p99, and at most 1.2 times the time during the repair.

**No statement failed, and no write was lost. A machine's loss meets the targets. The rack's loss missed that of the time, because one query waited 17 s.** Each fault ran once on 611f4505. [Release 0.6.0](#release-060) ran them again.

## Method

The cluster and the close are those of [the third run](where-the-time-goes.md#the-third-run), at scale 4, in ten racks of five machines. All 6,000 answers of every close were compared with DuckDB's.
A fault began 3 s after the first query. It was silent: the machines were cut off first, so that no peer got a reset. The racks held only workers.

Twelve clients of the [fault harness](fault-harness.md) ran during these closes, on tables of 400 shards. Four sent upserts of 12 rows to a table with a primary key. Each upsert adds 1 to a version, and was sent twice with one request id.
The others sent inserts, `COPY`, transactions that also write a replicated table, `MERGE`, batches and counter updates, or read them. They wrote about 20 times a second. On 0.5.0, which has no keys, a `MERGE` replaced the upsert.

The harness's unchanged checks of outcomes and writes (P2, P5, P6 and P7) read the histories, which end with a read of all rows. Its checks of thread limits and of HTTP tickets did not run.

| Build | Requests | Writes among them | Errors | Violations |
|---|---|---|---|---|
| 92e2dac8 | 12,705 | 11,205 | 0 | 0 |
| 611f4505 | 10,131 | 9,016 | 0 | 0 |

In each history, the checker found all three planted violations: a missing batch, an upsert that was applied twice and a lost increment.

## Results

Times are seconds. The ratios are to the preceding close of the same cluster, which ran beside writers without a fault.

| Build and fault | Time | p99 | Ratios | p99 of narrow / medium / wide / giant | Longest admission wait | Slowest write | CPU of coordinators / managers |
|---|---|---|---|---|---|---|---|
| **611f4505**, a machine is cut off | 11.7 | 8.2 | 1.16, 1.21 | 6.9 / 7.3 / 8.3 / 10.5 | 7.2 | 6.8 | 184 / 26 |
| One of the 45 remaining machines loses power | 11.4 | 7.7 | 1.20, 1.29 | 6.8 / 7.4 / 7.7 / 10.2 | 6.9 | 7.1 | 165 / 26 |
| A rack loses power and its disks | **20.4** | 8.8 | **1.96**, 1.25 | 7.9 / 8.5 / 9.1 / 10.6 | 7.9 | 6.9 | 216 / 44 |
| The next close, before the repair | 9.8 | 6.6 | | 6.0 / 6.4 / 6.8 / 8.7 | 5.9 | 4.3 | 151 / 23 |
| As the repair begins, against that close | 11.8 | 8.2 | 1.20, 1.25 | 7.4 / 8.3 / 8.9 / 9.9 | 7.4 | 3.0 | 165 / 28 |
| Later in the repair | 11.0 | 6.8 | 1.12, 1.03 | 6.1 / 6.9 / 7.1 / 9.6 | 5.0 | 3.6 | 137 / 23 |
| **92e2dac8**, a machine is cut off | **41.1** | **35.1** | **2.40, 2.45** | 17.9 / 33.4 / 36.3 / 40.3 | 19.3 | 8.1 | 323 / 80 |
| Again | **24.5** | **21.6** | **1.55, 1.79** | 16.8 / 17.5 / 22.1 / 23.5 | 18.0 | 10.0 | 249 / 47 |
| **0.5.0**, a machine is cut off, in turns with 92e2dac8 | 46.1 | 33.1 | 2.32, 2.19 | 17.3 / 20.5 / 37.8 / 44.2 | 18.8 | 16.8 | 325 / 55 |
| Again | 29.7 | 20.7 | 1.53, 1.25 | 15.8 / 19.8 / 22.1 / 26.2 | 16.0 | 13.7 | 224 / 39 |

When the same five machines lost their disks under 0.5.0, 1,336 queries and 109 of the writers' requests failed during the close. It knows no racks, and 198 of its 3,324 shards had all three replicas there.

No healthy worker was marked dead during any of these losses, and the leader kept its term through them. The repair began 62 s after the loss, and was nearly complete 35 s later.

## What went wrong

- **One query waited 17 s for the lost rack.** All others had ended after 12.4 s, which is 1.2 times. Its attempt outlasted the verdicts and the deaths, until a consumer's connection to a dead worker timed out. That worker had probably
  reported its success before its last pages were lost. 4fc5cff8 repeats such an attempt, and has not run on 400 workers.
- **A lost machine caused a flood of probes** in 92e2dac8: 5.6 million instead of 0.6 million, and 17 million packets instead of 4.9. In the close of 41 s, the hypervisor also took 65% of another machine, whose workers waited 22 s for their
  send window and got a verdict of only 2 s. 611f4505 stops those probes. Its runs met quieter machines, so they do not show that it copes with such a second machine.

## When a machine returns

No query waits for a minute any more, but connections from before the fault are still found only by their use.

| Build and preceding fault | The close began after (s) | Time | p99 | Slowest write |
|---|---|---|---|---|
| 92e2dac8, a machine was cut off for 44 s | 21 | 10.9 | 7.6 | 16.6 |
| For 26 s | 18 | 21.3 | 11.7 | 23.9 |
| For 32 s | 9 | 21.8 | 9.5 | 13.1 |
| 611f4505, for 13 s | 18 | 9.0 | 5.7 | 3.1 |
| A rack was cut off for 26 s | 39 | 9.9 | 6.7 | No writers ran. |
| A machine restarts after its power loss, and the rack with empty disks | 13 | 32.0 | 12.7 | 8.1 |

In the three slow closes, a few queries took 21 to 31 s, mostly waiting for a lost message. In the third row, **four healthy workers of the returned machine were marked dead** 29 s after its return, when they lost their connections to the leader.
9cde9886 probes idle connections after a partition, and has not run on 400 workers. It does not cover the last row. The leader changed at both returns of the rack, without an error.

## Restarting a rack at a time

With 92e2dac8, four of the ten racks [restarted](../docs/operations/upgrade.md) in turn during four closes beside writers. The rest was not run. No statement failed.

A rack took 30 to 46 s, so all would take about 6 minutes. Its workers exited 4 to 30 s after SIGTERM, registered 4 to 6 s later, and had their replicas in sync after another 3 to 27 s.

**The closes took 14.6, 43.1, 33.3 and 32.0 s, against about 16 s, so the target of 1.5 times is missed.** The restarted workers compiled for 9 to 14 s and the busiest of them still used 2 to 3 times the mean's driver time, while about 300 others waited for input.
The fault in leveling that 611f4505 fixed may be the cause. The restart was not repeated with that build.

## Release 0.6.0

### Questions

Only many machines can answer these:

1. Is the loss of a rack within 1.5 times now that 4fc5cff8 repeats a query which awaits a dead worker? What do a machine's loss and its return cost, with the [probes of old connections](congestion-control.md#stale-connections)?
2. How long does a restart of all ten racks in turn take during closes, and does a statement fail?
3. What are the time and the p99 at scale 4 against 0.5.0, on a fresh seed? These machines default to BBR, so the same build with BBR runs beside them, to show whether [Reno](congestion-control.md) costs time.
4. This one arose during the run: does the [verdict on slow links](slow-links.md), which fired without a fault, cost time?

The run used 06b0e801 and seed 52906, in the layout above, for 363 core-hours. **All answers of 56 closes were right, and no statement failed.** The writers sent 35,535 requests, 31,203 of them writes. The checker found no lost or repeated write,
and found all three planted violations. **It found one real violation of P5:** a `MERGE` took 63 s [after a partition](#the-returns).

### Without a fault

The three clusters ran side by side and took turns. Cells are the time and the p99 in seconds.

| Close | 0.6.0 | 0.6.0 with BBR | 0.5.0 |
|---|---|---|---|
| First | 14.1 / 10.1 | 13.4 / 9.9 | 50.9 / 43.9 |
| Second | 11.8 / 8.2 | 10.9 / 7.5 | 22.8 / 17.0 |
| Warm | 10.5 / 7.3 | 10.5 / 7.1 | 20.2 / 15.8 |
| Warm | 10.2 / 6.7 | 9.8 / 6.0 | 16.1 / 11.6 |
| Warm | 11.9 / 7.9 | 11.5 / 7.6 | 46.1 / 33.5 |

The medians of the warm closes are 0.52 and 0.46 times those of 0.5.0. Its last close collapsed with 741 retries, and that traffic made the idle 0.6.0 cluster elect twice and mark one healthy worker dead.

**Reno was never faster than BBR, and 3% slower in the warm closes.** That is less than the spread of either, and the two clusters had other placements and other false verdicts. It stays because of the half-minute stalls with BBR on one machine.
No fault ran with BBR here.

### The losses

| Fault | Time / p99 | The preceding close | Ratios | Slowest write |
|---|---|---|---|---|
| A rack loses power and its disks | 14.5 / 10.1 | 10.3 / 7.5 | 1.41, 1.35 | 9.2 |
| It loses power again, 24 minutes later | 14.3 / 10.7 | 11.1 / 5.9 | 1.29, **1.81** | 7.2 |
| A machine loses power | 11.7 / 8.4 | 9.5 / 6.3 | 1.23, 1.33 | 6.8 |
| A machine is cut off | 11.6 / 8.4 | 16.8 / 12.5, after the rack's return | 1.13, 1.12 against the first row's baseline | 7.3 |
| The rack is missing, before its repair | 15.4 / 8.1 | | 1.50, 1.08 against the same | 2.1 |
| Two closes during the repair | 12.7 / 8.7, 10.5 / 6.4 | | 1.23 and 1.02 times the time, against the same | 2.7 |

No single query held up a close any more: the last ten ended within 0.7 s. The rule of 4fc5cff8 repeated four attempts in three of these losses. No healthy worker was marked dead during a loss.

### The returns

| Return | The close began after (s) | Time / p99 | Longest query | Before |
|---|---|---|---|---|
| A machine restarts after its power loss | 11 | 13.2 / 6.6 | 11.9 | |
| The rack restarts with empty disks | 19 | 23.3 / 15.1, and 16.9 and 16.8 s for the next two | 16.9 | 32.0 / 12.7 |
| A machine was cut off for 26 s | 9 | 13.3 / 9.5 | 11.7, and **63 for a write** | 21.3 and 21.8 s |

After the two restarts, no attempt failed on a connection between workers, against 30 in the earlier run. 64 attempts did lose a coordinator's connection 43 s after the machine's restart, which was not examined. The leader changed at both restarts.

After the partition, 75 attempts failed on old connections within 16 s, and two workers of that machine were marked dead for a moment, when their connections to the leader closed.

The `MERGE` began 5 s after that partition had ended. Its attempt failed when a worker of the returned machine had received no keep-alive from one peer for 60 s, and the next attempt took 0.3 s. The probable cause, from reading the code:
the peer sent its end marker on a connection that only it still had open. It then had no open stream to that worker, so it sent no keep-alive. It did not answer the inquiries either, because a worker answers only when its whole query has exited, and its later stages
waited for that very consumer. The answer should depend on the streams to the asking worker instead. That is not built, and has no test.

### All ten racks restart

They took **341 s**, and 18 to 69 s each. A rack's workers exited 10 to 43 s after SIGTERM, registered up to 10 s later, and were in sync after another 2 to 19 s. No statement failed.

The seven closes meanwhile took 10.1, 23.4, 38.3, 41.2, 28.2, 38.8 and 32.8 s, against 11.0 s before. **That is up to 3.7 times, so the target of 1.5 is still missed,** and the fault in leveling was not the cause. The p99 was up to 37.1 s, and the slowest write 27.7 s. The next close took
19.2 s, and the one after it 11.1 s. Admission waits of up to 36 s make up most of that. The workers' logs of this part were not fetched.

### Verdicts without a fault

**The verdict on slow links fires on these machines,** mostly on the same few hosts, and once on six hosts in 3 s. Their network runs through tunnels that need their cores, so a starved host probably has a low rate indeed. The managers were
restarted with a switch that ignores the reports, and the closes ran in blocks, beside writers.

| Verdict | Time (s) | p99 (s) | Closes with the verdict |
|---|---|---|---|
| Off | 10.8, 9.8, 9.6, 9.9 | 6.9, 6.1, 5.9, 6.3 | |
| On | 8.2, 8.7, 9.3, 10.0, 10.7 | 5.0, 5.1, 6.0, 5.4, 7.2 | The last two |
| Off | 11.2, 13.2, 11.7, 8.9 | 8.0, 9.8, 7.6, 6.3 | |
| On | 9.7, 11.1 | 6.3, 5.9 | Both |

The medians are 9.7 / 5.9 s with it and 10.4 / 6.6 s without, so no cost shows, and no gain is proved. The switch left one new behavior on: a host that is degraded for packet loss and has a low rate also has its attempts repeated, 13 to 86 in five of those eight closes.
The verdict may have cost time in the close before the repair and in the second loss of the rack, where it repeated 159 and 170 attempts.

**Links still count as down without a fault,** in 20 of 33 closes, and repeat up to 359 attempts. Most of these verdicts come 1 to 2 s after the close begins, and name one worker, not a host. That points to a pause of one process in the first burst rather than
a starved machine. It happened with BBR and Reno alike.
