# Detect any loss inside an attempt, and repeat the attempt

## Problem and evidence

The transport may lose messages, and a closed connection does not reveal every loss. A paused worker closes nothing. A producer can finish and report success while its last pages never reach a consumer to which it could not connect. Each case must end in the full answer or an error, never a hang.

## Options

Only the last option was built. The others were rejected by counter-example.

| Option | Weakness |
|---|---|
| Closed connections and the managers' liveness alone | Misses a cut between two workers, or between a worker and one coordinator. |
| Acknowledge and resend pages | Doubles the messages of short streams, keeps producers' buffers beyond their grant, and still needs a retry for a dead worker. |
| Node-level pings | A live node answers them although the start message or an end marker was lost. |
| Keep-alives that list grants, sent only for grants older than one 500 ms tick | Up to 6.5 s to detect. Short queries send none. |

## Decision

Keep-alives per grant, numbered pages, and a repeat of the whole attempt. The coordinator withholds the first 1 MiB of a result, so nearly every analyst query can be repeated. It also keeps its own list of suspected workers: the managers need 4.5 s to declare a worker dead, in which time immediate retries would use up all attempts.

Month-end trace, scale 1, 64 shards, 3,000 clients, 16 workers, 2 coordinators, 3 managers. One 32-core machine, shared with other jobs at a load average of 96 to 166. Each row is one run, in this order. The counts are reliable; the times show only that a fault has no gross effect.

| Run | Right of 6,000 | Repeated attempts | p99 (s) |
|---|---|---|---|
| No fault, cold | 6,000 | 0 | 45.6 |
| No fault | 6,000 | 0 | 22.2 |
| `kill -9` of a worker at 2,066 queries in flight | 6,000 | 205 | 17.1 |
| No fault | 6,000 | 0 | 18.5 |
| `SIGSTOP` of a worker at 2,636 in flight | 6,000 | 208 | 18.2 |

No query needed a third attempt. Over the last two runs, one worker's live heap went from 49.83 to 49.83 MB and one coordinator's from 48.83 to 48.86 MB, with unchanged thread and file handle counts.

Avoiding a worker that is slow but sends keep-alives was added with [large clusters](large-clusters.md).

## Wrong guesses

**False lease expiries come from the coordinator's lock.** A burst of 3,000 queries expired a live coordinator's lease. Renewals shared a monitor with the submitting virtual threads, so we moved all use of it to platform threads. That is right by design and stayed, but the next trace still had 190 errors, and a live worker was declared dead too.

Both failing clusters had a single manager. It commits synchronously, so "one entry in flight" batched nothing: each message had its own fsync on the I/O thread, and renewals waited in the socket behind them. Managers now propose after all messages of one read. With 10 ms added to each `fdatasync` by a preloaded library, 4 workers and a 20 s client timeout, one run each:

| Manager proposes | Right of 6,000 | Time to finish (s) |
|---|---|---|
| After each message | 246 | 43.1, with timeouts |
| After each read | 6,000 | 17.6 |

A statement that loses its ticket to a lease expiry before its first row now also gets one new ticket.

## A kill at peak, and the restart

`bin/test-faults peak --seed 81211`: scale 1, 3,000 clients, 16 workers. Each row is one cluster on its own otherwise idle
32-core guest, with alternating traces. A ratio is p99 over that of the trace before the kill. The first two guests waited
for their host's cores for 25 to 30% of their CPU time and the third for 3%, so only ratios are comparable.

| Version | p99 without a fault (s) | With the kill | First trace after the restart |
|---|---|---|---|
| 0.1.0 | 3.6, 4.0, 6.0 | 1.48, 1.62, 1.13 | 2.00, 2.47 |
| 2d16887: a failed query's drivers run first, among other changes | 3.9, 3.9, 2.9, 2.8 | 1.97, 1.06, 1.02, 1.35 | 2.55, 1.78, 2.10, 1.74 |
| With `SlowStart` | 3.1, 2.8, 2.7 | 1.23, 1.21, 1.26 | 0.95, 1.18, 1.09 |

A restarted JVM is in every wide plan before it has compiled anything. The straggler detector and the measured delays
react only to finished queries, and a burst plans 3,000 before that. `SlowStart` instead raises the worker's share with
the square of its age, over 30 s. No other curve was tried. The worst trace during the ramp had a ratio of 1.26. A worker
that stays idle for those 30 s is still cold afterwards. The test now warms up for 30 s, so that the ramp cannot raise
the next baseline.
