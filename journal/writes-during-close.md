# Keep the writers' schedule during a cold close

## Problem and evidence

Beside a cold full close, 0.3.0's writers reached 19 of their 50 inserts per second on 32 cores, and 32 on 8. They have eight
connections, so an insert of 1,000 rows must take under 160 ms on average.

Timestamps at eight points of each write showed where it waits on 8 cores. In the busiest 25 s, it waited 300 to 1,300 ms
for its first turn on a worker's core, up to 20 ms for encoding, and 80 to 280 ms for its replicas and its next turn.

An insert takes 4 ms of worker CPU and a correction 9 ms, which makes 0.29 cores. As one of 62 busy teams, the writers are
entitled to about 0.1 of 8 cores, and 0.4 of 32. A profile of the writers was flat: no function had more than 7%.

## Options

One run each on 8 virtual cores, whose speed drifted between runs. Latency counts from the time at which an insert was due.

| Option | Inserts per second | Median latency (s) |
|---|---|---|
| 0.2.0 | 2.4 | 136 |
| 0.3.0's write path | 32.5 | 33 |
| Encoding by the block; the optimizing compiler for long `VALUES` lists | 32.6 | 27 |
| Also foreground carriers, and minimal vectors for writes | 35.4 | 28 |
| Also `weight = 4` | 38.9 | 23 |
| `weight = 100` | 49.6 | 7 |

With the last, the writers fall behind only in the first seconds of the close.

## Decision

Writes get no priority over other teams' queries, since that would let one team's loads take the others' shares. A team that
needs more than its share gets a weight.

On 32 cores the default weight suffices. These are three alternating runs of f3f619f5, at scale 1 and seed 83417. The host
delayed the first most. All answers and totals were right, and no write failed.

| Close | Time without writers (s) | With | p99 without (s) | With | Inserts per second | Their p99 (s) |
|---|---|---|---|---|---|---|
| Cold | 28.7 / 15.7 / 15.4 | 21.7 / 17.4 / 17.1 | 20.4 / 11.3 / 10.4 | 15.1 / 11.3 / 11.0 | 50.0 / 50.0 / 50.0 | 6.3 / 1.7 / 1.7 |
| Warm | 11.5 / 12.2 / 11.3 | 18.8 / 15.0 / 14.9 | 7.6 / 7.9 / 7.1 | 11.6 / 9.2 / 9.5 | 49.9 / 50.0 / 49.9 | 4.0 / 1.0 / 1.3 |

The warm close takes 1.31 times as long in the median, and the limit is 1.25. The writes' own CPU does not explain that. Small
segments may: opening scans took 2.6% of the workers' time, and reading chunk metadata 1.4%.

On 8 cores with the default weight, acc8c9c2 still misses the schedule, at 35.0 / 35.2 / 33.2 inserts per second. Its cold close takes
59.9 / 56.4 / 58.3 s with the writers, and 49.6 / 40.2 / 39.9 s without. In one run each, 0.2.0 took 206 and 147 s.

## Wrong guesses

- **The writers wait for admission.** They did, for up to 6 s, in the first 20 s. They stayed behind after those waits had ended.
- **Faster encoding helps.** It saves a third of a bulk load, but a write of 250 rows per shard is all fixed costs.

## Second round: a feed of upserts

Four connections of `bin/feed` offered 50,000 upserts per second beside the full close, in transactions of 5,000. They were visible after 5 s at p99, and the goal is 2 s.

The client timed each batch and commit, the managers each ticket, and the workers each wait for a core. These are sums over a feed of 15 s, in three clusters on a quiet 32-core machine with seed 77431.

| Where the slow transactions waited | Seconds |
|---|---|
| Sending their statements, in 20 round trips each | 1.8 / 3.0 / 3.0 |
| Admission | 0.0 / 0.0 / 0.1 |
| Their commits, which include the write | 21.9 / 16.4 / 19.4 |
| Of that, a writer's wait for a core while it was short | 3.1 / 2.5 / 2.5 |
| And **after it had become long** | 14.6 / 13.0 / 12.4 |

A write took about 50 ms on two workers, and was short for the first 22 ms on each. After that it was the long query of a team without short ones, so it lent its turns for up to 3 s. The next transaction of its connection could not start, so the waits added up.

The rows below were switched while the cluster ran, in reverse order on the second cluster. All totals were exact, and each row includes the previous one.

| Option | Visible after, at p99 (s) | At the median (s) | The close (s) |
|---|---|---|---|
| Before | 5.7 / 4.7 / 4.6 | 2.2 / 1.4 / 1.7 | 9.2 / 7.9 / 8.3 |
| **A write is short up to eight times a query's limit** | 1.3 / 1.4 / 1.4 | 0.63 / 0.59 / 0.62 | 8.3 / 7.5 / 8.8 |
| **Cheaper lookups, and an estimate that spreads them over all workers** | 1.4 / 1.5 / 1.7 | 0.62 / 0.59 / 0.60 | 8.5 / 8.3 / 8.1 |
| Writes borrow first, and two [rules for short queries](close-order.md#third-round-shorter-waits-under-fair) | 0.9 / 0.9 / 1.0 | 0.61 / 0.60 / 0.60 | 8.4 / 7.9 / 8.2 |

A transaction's first row waits 0.4 s for its last, which is part of these times. The first change takes nothing from another team beyond the existing limits of loans. Letting writes borrow first would give all loans to one team's flood of small
writes, and the goal does not need it. Commit c5865ced has it, and 4d79965a removes it.

As built (3eb021a1, seed 81239), a feed that was offered 52,000 rows per second stored 51,400 to 51,500, visible after 1.97 / 1.61 / 1.25 s at p99. Its close took 0.98 / 1.06 / 1.08 times as long as an earlier one, and 1.06 / 1.15 / 1.17 times as long as the next.

### The cost of one write

| Change | Its own gain |
|---|---|
| A scan with at most 16 selected rows probes the deletions, and does not visit them all | None beyond the noise: 60 and 56 ms for 5,000 upserts, against 57 and 61. It was an eighth of the writer's samples. |
| And `RowLocator` searches a segment only for the writes in its range | 50 and 52 ms, on 8 busy cores |
| Those two, and the estimate, on the quiet machine | With autocommit: 10,500 / 11,800 / 11,900 rows/s against 9,100 / 9,500 / 9,400. The estimate was not timed alone. |
| C2 compiles the coordinator's digests and row conversion | 9.4 to 10 µs for an upsert against 14.7 to 15.7, on 8 busy cores. All rows above have it. |

**Autocommit still misses 30,000 rows/s,** which needs a write of 256 rows in 8.5 ms. It takes 22 ms, with two commits of the managers and a sync on each replica. Of the writers' time, a third went to finding the previous write's deletions in compacted
segments, which have no index by row id.

### Wrong guesses

- **The feed needs more than its share.** It uses about half a core, which is roughly the share of one of 61 teams. It lost its turns by lending them.
- **The coordinator's round trips are the wait.** They looked so on 8 overloaded cores, and were an eighth of it on the quiet machine.
