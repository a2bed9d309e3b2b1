# Schedule by work, and count the plans that have not started

## Problem and evidence

On the same 24 cores, the third full close took 15 s on 24 one-core workers and 9.2 s on 4 workers, and 23 s with half of the rows
in one key. On 400 workers a close had 2.8 million streams, which the planner priced at a seventh of their measured cost.

Unless a section says otherwise, the figures are from a quiet 32-core machine, with `full_close.py` at scale 1 and 3,000 clients (seeds 6411 and 6529), on
`bin/gangway cluster start --pin-workers`. A test build switched each option on a running cluster, so neighboring figures share their JVMs. Its client
counted errors, of which there were none, but did not compare answers. Four smaller closes on 8 and 12 workers compared them. The machine's speed drifted by up to 20%, and the
JVMs were still getting faster in the tenth close, so only alternating runs can be compared.

### Where the CPU time of 24 workers goes

Before any change, in CPU seconds of all workers:

| | Drivers | I/O threads | Compilers | Collector | Busiest worker over the mean | Close (s) |
|---|---|---|---|---|---|---|
| 4 workers, third close | 198 | 10 | 4 | 19 | 1.01 | 10.8 |
| 24 workers, first close | 315 | 36 | 274 | 99 | 1.09 | 34.4 |
| 24 workers, third close | 223 | 23 | 36 | 11 | 1.14 | 14.4 |
| 24 workers, eleventh close | 177 | 17 | 6 | 9 | 1.09 | 9.7 |

Only `network_activity` needs much more driver time on 24 workers (47 s against 31), because its partial aggregation removes fewer duplicates.
Lookups need 12 s against 10, and `currency_translation` 16 against 14. The other templates are within about 10%, or are small.
The gap of the third close is thus about 1.2 s of compilers, 1.2 s of drivers and I/O threads, and 1.3 s of imbalance.

**Roofline.** The 231 CPU seconds of four workers are 9.6 s on 24 cores. With 35 s of compilers, which no schedule avoids, the third close
needs 10.9 s. With the hot key, its three replicas need about 13 s each, whatever else they are spared.

## Options

"Old" and "new" are the scheduler as a whole. Both have the new placement. Cells list every run in order.

| Workload | Measure (s) | Old | New |
|---|---|---|---|
| 24 workers, closes 4 to 9 | Time to finish | 14.2, 11.9, 10.7 | 10.9, 10.7, 10.0 |
| | p99 | 9.8, 8.7, 7.6 | 8.3, 7.8, 7.2 |
| 24 workers, `--hot-key-share 0.5` | Time to finish | 21.8, 21.7, 25.6 | 12.6, 15.5, 14.8 |
| | p99 | 15.3, 15.5, 19.6 | 8.6, 10.2, 10.4 |
| 24 workers, `telecom_close.py` | Time to finish | 17.8, 18.6, 17.6 | 17.4, 17.3, 16.1 |
| | p99 | 11.7, 12.2, 11.4 | 10.9, 10.3, 10.2 |
| 4 workers, not pinned | Time to finish | 9.3, 9.6, 9.8 | 8.5, 9.5, 9.1 |
| | p99 of lookups | 3.8, 4.2, 4.5 | 2.8, 3.1, 3.1 |

Each old run precedes its new one, which favors the new by a few percent while the JVMs warm up. The second and third close of the new scheduler took 13.4 and 14.0 s on 24
workers, and in the other series its fourth took 12.8 s against 10.3 on four pinned workers. **A young cluster is thus at about 80% of four workers**, and reaches 85% only
from about its fifth close on. The geometric means of lone queries stayed within 10% in each class, on 4 and 24 workers. Single templates
varied by up to 1.24 in three runs, and `days_to_pay` by 1.6 on 24 workers, which was not followed up.

### Each change alone

These are single runs on 24 workers, and most differences in time are below the drift. CPU times and the busiest worker's share are steadier.

| Change | Effect |
|---|---|
| Combine scans by rows and load, up to 250 ms | `currency_translation` uses 10 workers instead of 22. Alone, no gain beyond the drift. |
| A stream costs 0.2 ms | The same at 0.06 ms: 8.6 s against 8.6 and 9.3. Loopback hides this cost. |
| Fewer consumers on a busy cluster | With the above, `network_activity` needs 36 s instead of 47. With an eighth of the width instead of a third it needed a tenth less again, but that close took 10.6 s against 8.6. |
| Consumers on the less loaded half | The busiest worker has 1.07 times the mean, against 1.09 to 1.20. Choosing among all workers, and not first among the query's, gained nothing. |
| Backlog as CPU time | Alone, nothing: 13.8 s against 14.1, and 21.9 against 18.5 and 20.5 with the hot key. In a simulation with eight coordinators, 13.0 s against 13.7. |
| Queued plans count as delay | Without them 9.3 s against 8.6, and the busiest worker has 1.15 instead of 1.04. With the hot key 19.2 against 13.4, 14.3 and 19.8. |
| Narrow tables spread over the ring | 8.6 s against 9.2, on a later load. Simulated with the hot key, 17.7 s against 20.3. |
| Combine on fewer than 8 workers too | The last two rows of the table above. With the limit of 8, the new scheduler took 9.5, 9.6 and 9.9 s, and lookups 4.3, 4.2 and 4.6. |
| The price of a worker is its load to the power of 0.2, 0.5 or 1 | 8.4, 8.6 and 8.6 s. The root stays. |

The simulation ran the real planner on the trace, with FIFO admission and the workers' deadlines, but without dependencies between tasks.

### Large clusters

`ScaleOutTest` counts these for a third of a close on busy workers. Both columns have the new placement. Bytes are the planner's estimates, which are too high.

| Workers, scale | Tasks (thousands) | Streams (thousands) | Gigabytes | Busiest worker's rows over the mean |
|---|---|---|---|---|
| 24, 1 | 7.1 → 6.3 | 23 → 13 | 21 → 21 | 1.7 → 1.5 |
| 400, 4 | 70 → 60 | 996 → 131 | 87 → 86 | 4.8 → 4.7 |
| 400, 25 | 101 → 66 | 2,476 → 500 | 564 → 513 | 4.3 → 4.2 |
| 1,000, 4 | 268 → 183 | 1,656 → 342 | 176 → 173 | 9.9 → 9.7 |
| 1,000, 62 | 438 → 274 | 4,676 → 1,564 | 2,488 → 2,488 | 9.6 → 8.2 |

Nothing ran on a large cluster. Above 512 workers, forwarding still doubles the bytes of every wide shuffle, because direct streams would need a full mesh.

## Decision

All of the changes stay. A plan is not made again at the head of its queue: that needs a message from the managers, and counting queued plans
brought the busiest worker within about 5% of the mean. Heartbeats carry no backlog either, since a busy worker reports with every query.

The cost is latency under load. A team with one wide query gets fewer and longer tasks while another team floods the cluster, although it hardly waits
for a core. A query whose estimate is far too low runs on as little as a third of the workers.

## Wrong guesses

- **24 workers repeat much work in each task.** They repeat little; 0.5.0 already combined most scans under load.
- **The optimizer should use the measured cost of a stream too.** It prices exchanges at their greatest widths, which the scheduler then reduces. On 400 workers it gathered
  13 million rows of `missing_delivery_scans` in one task of 2.8 s (6f19db40). It now counts 15% of the streams (7bd4fa8d), and `ScaleOutTest` bounds the longest task.
- **A hot shard's replicas are unequally loaded because reports are outdated.** That is one cause. The other is the straggler detector, which takes them for slow workers. In one old run, the three
  replicas used 25, 2 and 25 s.
- **So a late worker with a long backlog should not count as slow** (6b1f2f04). That was worse: 13.8, 23.9 and 17.7 s, against the 12.6, 15.5 and 14.8 s above, which are without it. The likely reason is that single replicas
  were still marked, and their timely reports no longer cleared them. Now no slow worker is avoided while another is overloaded. That rule ran only on a loaded machine, with 90% of the rows in one
  key: 19.2, 17.9, 18.1 and 14.0 s, each after a run without it of 23.5, 19.8, 19.0 and 16.2 s, on JVMs that were still warming up. Its gain is therefore not established.

Two of the early closes with the new scheduler repeated 52 and 136 attempts, and none with the old one did. Their logs were not kept. On the loaded machine, all repeated attempts came from workers
that were wrongly judged unreachable.

## For the spreading of hot keys

- The hot shard is now the whole penalty. Its replicas use 12 to 15 s each and nearly all other workers 7 to 9 s. In the simulation of 400 workers, three workers have 8.3 s at scale 4 against a mean of 3.4, and
  45 s against 19 at scale 25. The next three have two thirds of that.
- Parts of a hot key need not be equal. Neighbors on the ring pass scans along, but by at most two shards, so parts should go to distant shards.
- Replica sets are windows of the ring, so a part can become an ordinary shard's rows without a new replica set.
- `StageDraft.divideWork` weighs a shard by all of its rows. A lookup of a spread key, or a filter that prunes blocks, is therefore weighed wrongly.
- On 40 workers and more, a medium table's shards have no common replica, so its queries cannot combine tasks. They are a third of the tasks on 400 workers.
- The longest tasks that are not scans are the top-N of `audit_export` and the global `ntile` of `revenue_concentration`, with an estimated 0.5 and 0.2 s at scale 25.

## The scheduler's own time on 400 workers

Coordinators used 145 to 168 CPU seconds in a close on 400 workers, against 108 to 118 in 0.5.0. A queued read is now planned twice, and each plan on a busy cluster tried [consolidation](consolidated-plans.md), which
searched all shards for each worker. That was 74% of the scheduler's time, and `selectLeastLoaded` another 10%.

With one pass over the replicas and an unboxed sort (9436754d), `ScaleOutTest`'s queries at scale 4 take 0.37 CPU seconds instead of 1.77, under a coordinator's JVM options and with the test's catalog. For a whole close and two plans of each
query, that is an estimated 8 s or more of those 40 to 50. It has not run on a large cluster.
