# Choose replicas shortly before admission, by the workers' real backlog

## Problem and evidence

On [400 workers](where-the-time-goes.md#the-second-run), one worker that was only 1.2 to 1.6 times slower was runnable for 93 to 99% of a close, against a mean of 46 to 70%. Every wide query waited
for it, although each shard has two other replicas. [Scheduling by work](scheduling-by-work.md) did not move that work, for these reasons:

1. **Plans were seconds old.** Two thirds of a burst are planned in its first second, and admitted up to 20 s later. A queued plan changed only if a worker's delay exceeded twice the median by 0.5 s.
2. **Each of 50 coordinators knew only its own reports,** about one a second from each worker and fewer from a stuck one. After 3 s without one, that worker counted as average.
3. **The backlog was estimated CPU time.** A worker that gets half of its core, or whose core is half as fast, reported half of its real wait.
4. **A started task did not count** until its worker finished some query.
5. **For 10 s after any verdict, `WorkLeveler` moved shards to the worker that plans had used least,** which is the slowest. This was found last, on 400 workers.

## The model

It runs the real planner and the coordinators' real `WorkerHealth` on the full close, with FIFO admission, the teams' limits, the workers' fair scheduling and the dependencies between stages. The network is free.
Hosts differ by 12% at random, 2% of them lose half of their speed each second for a few seconds, and one is slow. Its CPU time is 1,120 s at scale 4 and 6,000 s at scale 25, against the measured 1,177 and 5,451.
With all cores busy, the close would take 5.1 and 27 s. `CloseModel` in the planner's tests is a reduced copy, without lookups and random speeds. The figures here are from the full one, which was not kept.

## Options

Cells are the time to finish and the p99 on 400 workers in the model, in seconds, for two seeds. One host is 2.5 times slower at scale 4, and 1.6 times at scale 25.

| Loads | Replicas are chosen | Scale 4 | Scale 25 |
|---|---|---|---|
| Own reports (before) | At submission, and for overload | 9.2 / 6.2, 11.1 / 7.0 | 39.0 / 27.5, 42.5 / 31.2 |
| Own reports | At the grant, among all workers | 8.6 / 5.5, 9.7 / 5.9 | 38.0 / 26.4, 39.7 / 26.2 |
| Shared, as elapsed time | At submission, and for overload | 8.4 / 5.6, 9.1 / 6.9 | 38.8 / 26.1, 36.8 / 25.1 |
| Shared | At the grant, among its workers | 8.0 / 5.3, 10.6 / 6.5 | 39.6 / 29.1, 39.3 / 29.8 |
| Shared | At the grant, among all workers | 8.0 / 4.9, 7.8 / 5.1 | 35.2 / 24.8, 35.2 / 23.0 |
| **Shared** | **In the queue, near its head** | 8.1 / 5.0, 8.0 / 5.1 | 33.9 / 24.4, 34.6 / 23.4 |

- **Among the grant's workers** gains little. A combined scan uses every second or third worker of the ring, and a medium table's scan one replica of each shard, so few shards have a second replica in the vector.
  For the same reason, no running worker can take over another's shards.
- **At the grant, among all workers** means returning the grant, which lets later tickets of a FIFO team start first, or reserving all replicas, which halves the wide queries that fit a team's limit. It is the better
  one only with a host that is five times slower (8.1 against 10.8 s at scale 4, before the other changes below).
- **Near the head** needs no new rule in the managers, and keeps every order. Replacing the head's vector too gave a p99 of 5.0 instead of 5.4 s with that host, and was left out because it touches the bound on the wait.
- **Repeating the attempts that wait for an overloaded worker** was worse: 36.5 against 34.3 s at scale 25, and 10 to 21 against 10 to 11 s with the slow host at scale 4. The speed test's [verdict](slow-machines.md) still does that.
- **Workers could report to the leader themselves.** That is 2,000 packets a second. The coordinators' reports already arrive 50 times a second from each worker, and sharing them takes 500.

### Each change alone

| Change | In the model |
|---|---|
| The backlog is multiplied by the slowdown | Nothing with a host 1.6 times slower. With five times, 38.6 instead of 47.7 s at scale 25. |
| The price of a worker is its delay, not the root of it | With five times, 10.8 instead of 11.7 s at scale 4. |
| Consumers may use workers without a scan of the query | 32.8 instead of 35.2 s at scale 25. |
| Reviews begin at position 32 instead of 8 | With five times, 8.8 instead of 9.5 s. Fast queues passed eight positions between two polls. |
| The leveler moves nothing to a worker with 1.5 times the delay | With a verdict and a host 3.6 times slower, 8.6 instead of 14.8 s. |
| `CpuCosts` finds a slow clock, and keeps it between bursts | With that host, a second close has 7.8 / 4.8 instead of 8.2 / 5.6 s. Without a slow host it has 7.4 / 4.5. |
| Started tasks count | Not modelled alone. With a [slow link](slow-machines.md#open), the p99 was 1.5, 1.7 and 2.1 times that without it, instead of 2.1 and 2.5. |

Most cells have one to six seeds, which differ by up to a second. With all changes but the last three, a host that becomes five times slower costs 1.13 times the p99 at scale 25, and 1.2 times at scale 4. If it is that slow
from the start and unknown, it costs 1.3 to 1.4 times. Before, it cost 1.9 to 3 times. The model has no speed test.

## On real processes

24 pinned workers ran the close at scale 0.5 on a quiet machine (seed 61873), in turns with and without 932edee5, which has all but the last three changes. All answers were right. Cells are the time / p99 of each run.

| Fault of one worker | Before | After |
|---|---|---|
| None, third close | 8.1 / 6.1, 8.2 / 6.1, 7.6 / 5.6 | 7.7 / 5.7, 8.0 / 6.1, 7.3 / 5.6 |
| Another process takes 37% of its core | 8.0 / 5.9, 8.0 / 5.8, 6.9 / 5.1 | 7.1 / 5.3, 7.4 / 5.5, 7.4 / 5.7 |
| None, fifth close | 6.7 / 5.0, 7.1 / 5.4, 7.0 / 5.3 | 6.4 / 4.7, 7.0 / 5.1, 6.8 / 5.1 |
| It runs for a fifth of the time, from 3 s after the clients start to connect | 7.6 / 5.5, 7.6 / 5.6, 7.7 / 5.8 | 6.9 / 4.9, 7.7 / 5.6, 7.4 / 5.5 |

**The gain is 3 to 4% and within the noise**, and the p99 of lookups was 7% higher. Two coordinators hear enough reports of 24 workers, and the speed test found the last fault in every run of both builds.
The problem therefore shows only in the model and on 400 workers.

## On 400 workers

The first run lacked those three changes too (92e2dac8), on machines with 15% of their cores taken by the hypervisor. Warm closes took 17 to 21 s, and once 11 s, and 0.5.0's 20 to 31 s. **One host still held up the close**: its clock was 2.6 times slower, and tasks waited
4 to 7 s on three of its workers, while a quarter of the medium queries and a third of the wide ones kept using them. The stages' logs showed that from 2 s after the start, when verdicts on other hosts had switched on the leveler. The model
reproduced it once it had a verdict.

With all changes, and without the [storm of probes](retry-collapse.md#later-findings) (611f4505), three warm closes took 11.2, 11.0 and 9.3 s, in turns with 0.5.0's 17.9, 21.3 and 13.8 s. The mean worker was runnable for 59 to 65% of
the close, and the busiest of those that the reports list for 84 to 88%, against 42 and 93% in the first run. The machines' noise varied between the runs, and other changes landed meanwhile, so this is not the gain of one change.

## The spread of the model's runs

`SlowWorkerTest` compared one run with a slow worker to one without, with a limit of 1.5 times, and failed in a full test run with a p99 of 20.0 against 12.6 s. The suspects were 9436754d and 9ce1486a, which changed the scheduler.
The tail is older than both: on 24 workers, that test failed in 14 of 150 runs before them and in 8 of 150 after them. Cells are the median, the 90th percentile and the maximum of the ratio.

| Workers | Build | Runs | Duration | p99 | Either is 1.5 or more |
|---|---|---|---|---|---|
| 24 | c3df5c3b, before both | 150 | 1.09, 1.46, 2.64 | 1.06, 1.29, 2.83 | 14 |
| 24 | c0f6e4fe, with both | 150 | 1.09, 1.39, 2.39 | 1.05, 1.23, 2.56 | 8 |
| 24 | Without slowdowns | 20 | 1.72, 2.58, 3.13 | 1.77, 2.68, 3.28 | 16 |
| 24 | Without shared loads | 20 | 1.17, 1.89, 2.04 | 1.08, 1.89, 1.95 | 2 |
| 24 | Without reviews | 20 | 1.15, 1.72, 2.00 | 1.16, 1.80, 1.99 | 4 |
| 24 | Without all three | 25 | 2.71, 3.82, 4.40 | 3.09, 4.18, 5.07 | 25 |
| 400 | c0f6e4fe | 15 | 1.04, 1.08, 1.09 | 1.10, 1.17, 1.20 | 0 |

On 24 workers the limit is now 1.4, which 12 of the 150 runs exceed, and the test repeats the run until one outcome leads by four. That bounds the median, and by calculation fails about once in 10,000 times.
It takes about five runs, and 3.8 s of CPU time instead of 1.4 s. The case with 400 workers is unchanged, and takes 8 s. A fixed seed needs a change to `ExecutionTarget`, and any change of the planner would draw again from the same tail.

The new test passed 30 of 30 times. It failed 5 of 5 times without all three mechanisms, and 8 of 8 times without slowdowns. Like the old one, it rarely notices the loss of only the shared loads (0 of 8) or only the reviews (1 of 8).
It does not bound the tail, whose cause was not examined.

## Wrong guesses

- **A model with the real planner finds what matters.** It had neither verdicts nor a slow clock, and both decided the real run.
- **A steeper price only helps.** In a burst that is granted at once, all plans saw the same delays until a query ended, and gave one worker 7 s of backlog. That showed in the congestion scenario, which has few reports.
- **A slow worker's load can simply expire.** It finishes no task for seconds, then counted as average and got more.

## Open

A running task does not move. The first queries of a burst are therefore planned blind for any slowness that earlier queries have not shown, such as that of a cold JVM.
