# Find a slow machine by a test, not by its queries

## Problem and evidence

A wide query waits for its slowest worker. The straggler detector needs two successful queries that do not overlap, on two coordinators, and it takes the replicas of
a [hot shard](scheduling-by-work.md) for slow workers. It also ends its verdict by trying the worker again, and each trial delays every wide query of that moment. On
[400 workers](where-the-time-goes.md), wide queries waited for the few hosts that were half as fast, with plans from before the first report.

`bin/test-faults --isolated congestion` now has such faults. A shell stops a host's processes for 80 ms of every 100. The kernel had no `netem`, so a classic BPF program on
the receiving end of each direction drops 5% of the packets. That needs only `tc`.

## Options

| Evidence | Result |
| --- | --- |
| Durations of tasks | They grow with the queue and the shard, and an avoided worker has none. Kept only as the older verdict *slow*. |
| Elapsed over CPU time of slices | It does not grow with the queue. But a compiler on the same core raises it tenfold, and a stop between two slices does not show. |
| Lateness of a timer | It shows quotas and stops. The existing 100 ms timer would lock onto the period of a quota, so it has 10 ms. |
| Either, as a verdict | Not built. On cores that other work shared, healthy workers reported 4.6 to 13.9. |
| **Either as a suspicion, then a test beside reference workers** | Chosen. The test also ends the verdict, so no query is a trial. |
| Retransmissions of three times the references' | About 40 false verdicts in 4 minutes of congestion without a fault, because an avoided host stops losing packets and the next one starts. |
| **The same, unless a second host has had loss within 10 s** | None in the later runs of congestion. With fast links, it found the lossy host, and only that one, in each of the first two runs. |

One failed test gave one false verdict on the shared cores, and references above 2.5 ended a true one. A verdict now needs two tests and healthy references, so **on a machine
that is itself overloaded there is none**, or it takes seconds.

### Running attempts

Repeating all of them costs as much as the [loss of the host](machine-loss.md), about 1.4 times the p99. Where the links are the limit, a slow CPU costs less than that without any
reaction: 1.24 in the first run. So only the worker knows whether it is the bottleneck. It asks for another attempt once a query has needed a core for as long as its repetition would take. A second copy of a task was not
an option, because a grant cannot grow.

### Queued tickets

Planning again at the grant comes too late for a worker that is only overloaded, since the ticket has then waited for that worker's threads. `QueuedPlanReview` replaces the vector in the queue instead. The
managers ignore that for a team's head, whose earmark would otherwise start again. [Reviews near the head of the queue](replica-choice.md) have since replaced its timer and its threshold.

In a full close on 8 workers, one of which ran for a tenth of the time, that worker was found degraded, 185 plans were replaced, and all 2,000 answers were right. **The gain is not measured.**

## Results

Six runs on a quiet machine, two for each of the seeds 9141 to 9143. The target is a p99 of 1.3 times that without the fault.

| Cluster | Fault | Ratios of the p99 | Within the target | Closes with a verdict |
| --- | --- | --- | --- | --- |
| 24 workers on 8 cores, 50 Mbit/s | A host loses packets | 0.73 to 1.15 | 6 of 6 | None, because all hosts lose packets |
| 24 workers on 6 cores, 10 Gbit/s | The same | 0.72 to 1.11, and once 1.61 | 23 of 24 | 22 of 24 |
| 8 workers on 10 cores, 10 Gbit/s | The same | 0.80 to 1.03 | 6 of 6 | 3 of 6 |
| 24 workers on 8 cores, 50 Mbit/s | A host runs for a fifth of the time | 0.94, 1.31, 1.43, 1.55, 1.64, 1.92 | **1 of 6** | 6 of 6 |
| 8 workers on 10 cores, 10 Gbit/s | The same | 1.18, and 1.39 to 2.77 | **1 of 12** | **2 of 12** |

No baseline close had a verdict or a retry. **A slow CPU misses the target**, for two different reasons:

- On saturated cores the verdict mostly did not come. The two runs that had it have the best ratios, 1.18 and 1.39. The reports were not kept. Probably the healthy workers observe about 2,
  so that the slow one's 4 is below 2.5 times the median. A suspicion costs only a test, so a lower ratio is the first thing to try.
- On slow links the verdict came, but at most one attempt was repeated. The running queries probably wait there for messages, not for a core, so `DelayTracker` lets them continue.

## Open

- **A link with a fifth of the rate** (`--faults SLOW_LINK`) gets no verdict, and its p99 was 1.6 to 4.0 times that without the fault. The senders' backlogs all grow alike, so no delay names the host.
  A test would have to saturate the link. Even an immediate verdict would cost about 1.4 times.
  With [shared backlogs and started tasks](replica-choice.md), new plans leave that host, and three runs had 1.46, 1.70 and 2.14. The rest is the running shuffles, whose remaining bytes need about 6 s on that link.
  Such a link [now gets a verdict](slow-links.md), by its rate.
- **A lower clock rate** gets no verdict, and neither does a slow disk. Plans now [weigh the former](replica-choice.md).
- **With fewer than about six hosts,** the others lose so many packets to the lossy one that it counts as congestion.
