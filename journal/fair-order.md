# Let a team's users take turns, with priorities

## Problem and evidence

Teams were isolated from each other, but their members were not. Behind 100 reports of one user, a colleague's report took 18 to 48 times its idle time under FIFO.
It waited three times: for the queue, for two of the flood's queries to free a thread, and on the workers behind 36 earlier deadlines. It also got
one thread, like each of the hundred.

## Options

These were compared by reasoning.

| Question | Option | Assessment |
|---|---|---|
| Order of users | Virtual-time tags, fixed at submission | Positions are exact. But the tags come from estimates, cancelled tickets keep their charge, and the bound depends on the costs. Virtual time had already [lost between teams](admission-policy.md). |
| | **Fewest threads held, then round-robin** | No estimate and no decay. The only new state is the order of turns. With a limit of one thread it shares starts and not time. |
| Aging | By time | It needs a threshold: 5 s would void priorities in any real close, and a minute lets the wait of a batch ticket grow with a flood. |
| | **The oldest ticket after 16 others** | One counter. The bound is that of FIFO times 17, for any width, priority and number of users. |
| A colleague's long query | As the head's successor only | It waits for two of the flood's queries to end, and is sized like them. |
| | **Express, in the quarter that is kept for short queries** | It is a backfilled grant, so the proof for backfill holds unchanged. Normal ones take a sixth of the limit, which leaves 4 of 48 threads to lookups. |
| CPU within the team | An earlier deadline for the colleague | A flood's deadlines lie arbitrarily far back, so no constant suffices. |
| | **Ranks before deadlines, and a quarter for overdue queries** | It reuses the guard against starvation by short queries. A rank is fixed at the grant. |
| `urgent` without the right, or in a FIFO team | Run it as `normal` | A silent loss of what the user asked for. |
| | **The managers refuse the ticket** | One check covers `SET`, start-up options, users' defaults, `SET ROLE`, HTTP and a revoked right. |

The priority travels in the request's settings, and the limit is a user's setting, so logs and backups need no new format. FIFO and backfill decide as before, so
the policy version stays.

## Measurements

The full close at scale 1 with seed 6317, on four workers and a quiet 32-core machine, in three alternating runs. Each team has one user there, so only short tickets overtake.
The fair rows ran with 1,784 threads per worker, a default that [lost](short-queries.md#third-round). **`fair` was not timed there with 256 threads**, for which `backfill` is the nearest figure.

| Order | Threads | Time (s) | p99 (s) | Narrow p99 (% of the time) |
|---|---|---|---|---|
| FIFO, last close | 256 | 9.3 / 9.1 / 8.4 | 6.2 / 5.9 / 5.8 | 41 / 51 / 41 |
| `backfill` | 256 | 8.3 / 8.1 / 7.5 | 5.8 / 5.6 / 5.2 | 9.5 / 7.8 / 9.7 |
| FIFO, last close | 1,784 | 9.0 / 9.3 / 9.5 | 6.7 / 6.8 / 7.0 | 26 / 27 / 26 |
| **`fair`** | 1,784 | 9.1 / 9.0 / 8.6 | 6.5 / 6.4 / 6.1 | 12.6 / 11.2 / 12.7 |
| And no deferred commits | 1,784 | 9.3 / 8.4 / 9.3 | 6.5 / 6.0 / 6.7 | 12.8 / 9.7 / 10.8 |
| That, and long tickets limited to a half | 1,784 | 8.7 / 8.7 / 8.8 | 6.4 / 6.3 / 6.5 | 9.9 / 10.7 / 11.4 |
| That, with a quarter | 1,784 | 9.0 / 8.6 / 9.1 | 6.5 / 6.3 / 6.6 | 10.1 / 10.9 / 10.5 |

The goal of 8% is missed. The three variants gain two points at most, and were not kept. The slowest narrow queries spend about 0.5 s after their grant in all of them.

With 256 threads on 8 overloaded cores at scale 0.3, the narrow p99 was 47 / 46 / 46% of the time with `fair`, against 64 / 62 / 59% with FIFO, and the overall p99 was 75 / 74 / 75% against 75 / 79 / 74%.
A short query then holds its thread for 200 ms or more, and the largest team's 12 threads for short queries become the limit.

A colleague's report, sent 0.5 s after 100 copies from another user, as a multiple of its idle time. Cells are the range over three to twelve floods.

| Option | 8 busy cores, idle time 40 to 160 ms | Quiet 32 cores, idle time 40 to 50 ms |
|---|---|---|
| FIFO | 18 to 48 | 18 to 21 |
| `fair` without ranks on the workers, normal or urgent | 25 to 49 | Not run |
| **With ranks**, normal | 1.1 to 4.8 | 2.4 to 4.9 |
| **With ranks**, urgent | 1.1 to 4.1 | 2.1 to 4.8 |

The goals of 3 and 2 are met only in part. The report adds 50 to 160 ms on the quiet machine, and `urgent` gains nothing there, because it has the same threads and leaves the same quarter of the CPU.

`bin/simulate benchmark`, beside other work, gave 17,000 / 22,900 / 21,800 grants per CPU second with `fair`, against 39,600 / 36,800 / 36,500 with FIFO and about 10,000 with `backfill`.
Each pass looks at up to six tickets of a fair team, and at one of a FIFO team. Before those candidates were cached, the rate varied from 6,000 to 31,000.

Later, a pass stopped repeating a failed search, and a queue was sorted again only when its key changed. Beside other work, `fair` then made 27,000 / 36,000 / 29,000 grants per CPU second against FIFO's
48,000 / 51,000 / 46,000. Before, under a profiler, it made 21,000 / 30,000 / 32,000, so the gain is within the noise. Nearly half of its time was the pass, which visits every fair team.
[A later entry](close-order.md) has `fair` with 256 threads.

## Wrong guesses

- **An immediate grant is most of the gain.** By itself it gains nothing: the report then waits on the workers until the whole flood has run.
- **The oldest ticket is bypassed 16 times at most.** `FairOrderCheck` found 17: a retry became the oldest behind a head that had been the oldest itself, and so was not counted.
- **A submission to a team with a queue can wait for the next tick's commit.** Under `fair` it may start at once, so only one that joins its own user's queue is deferred.
