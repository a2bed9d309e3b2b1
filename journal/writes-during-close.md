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
