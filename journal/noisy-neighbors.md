# Keep another team's queries under a second during any overload

## Problem and evidence

With [shares of memory and disk](team-shares.md), no node exited in `NoisyNeighborTest`, but the other team stalled. The test
had never run on a quiet machine. On one with 8 virtual cores, 4 workers with 1 GiB heaps and a coordinator with 1.5 GiB,
0.3.0 missed the limit of 1 s in 8 of the first 23 overloads at ten times the clients, by up to 4.3 s.

The scale also multiplied only clients. It now multiplies each size in a second overload, and 47 kinds were added by using
the cluster carelessly. Four of those exhausted a worker's heap, one kept a coordinator in full collections, and one held a
worker's cores for minutes.

Stalls were attributed with the safepoint log of every JVM, a temporary trace of the CPU time between checkpoints, class
histograms, and a profile for each second.

## Options

Cells are the other team's longest query in seconds, at scale 10, from one run each. Changes in one row were measured together.

| Overload | Before | Cause and change | After |
|---|---|---|---|
| Prepared statements; large `INSERT`s; large literals | 2.3; 1.7; 1.8 | Sessions held both carriers while they lexed. A team now gets two of three. | 0.2; 0.8; 0.6 |
| 1,000 unfinished `COPY`s | Collections took all time | Receive buffers and 16 MiB of read-ahead for each connection were not counted. They get only idle memory. | 0.3 |
| Top 1,000 of 1,000 columns | 7.3 | Collections took 60 to 98% of each second. The collection throttle, counted scan cursors, and foreground carriers. | 0.4 |
| 4,096 shards of 1,000 columns | 3.3 | The same. | 0.6 |
| `CASE` of 10,000 branches | 1.1, with those | Full collections of millions of expression nodes took 0.6 s. A node now counts 768 bytes, before it is compiled. | 0.5 |
| Strings of 6 MB | 6.0 | One call took up to 5.8 s of CPU on every core. Workers got a spare carrier for other teams. | 0.2 |
| `UNION ALL` of 9,000 queries | 1.2 | Profiles and health samples were quadratic in the stages, and ran without a permit. | 0.2 |
| Numbers of 100,000 digits | Minutes, at scale 1 | A cast of 2,048 rows had no checkpoint, and the digits were not counted. | 0.3 |

| Keeping sessions off the last carrier | Assessment |
|---|---|
| More yields | Every long loop needs one, and behind 1,000 runnable sessions each hop still waits for all of them. |
| More carriers | The kernel then divides the cores by thread, not by team. |
| A scheduler of virtual threads for each team | Needs no change at any wait. But a thread that is woken to take a shared lock waits in its team's queue, and so does everyone behind it. Not built. |
| **A permit of the team, released around each wait** | A thread that blocks on a lock keeps its permit. A forgotten wait stalls only its own team. |

| Bounding collection pauses | Assessment |
|---|---|
| Count more exactly | Necessary, but a correctly full pool beside a high allocation rate still collects all the time. |
| G1 or ZGC on workers | They cost every query 6 to 17% of CPU; see [jvm-options.md](jvm-options.md). |
| **Pause the team that fills the heap** | Only while collections take over a fifth of the time, one team holds three quarters of the pool, and another has a query there. It can slow that team fivefold: 1 of 240 top-N queries ended in 15 s, against 15. |

| A long query holds the space priority | Assessment |
|---|---|
| Take it away after a time | A query that succeeds alone could then fail for good. |
| **Let the waiting ticket try without it, after 5 s and after 10 s** | It waits only if the shortage lasts. Of 300 concurrent queries, 114 then needed three attempts and 22 four; none had needed three. |

## Decision

The options in bold, and these bounds on what was outside every share:

- A value or batch above 4 MiB is announced before it is allocated. Passing a reservation to every codec and builder would
  have been exact, and would have touched every hot loop.
- Parameters, portals, savepoints, folded constants, expanded views, adopted statements, large plans on workers and pages
  that wait for the disk are counted. The plan cache weighs a statement by its expanded size.
- Definitions in the catalog are limited by the coordinators, not in the state machine, so that old logs replay unchanged.
- A write is stopped by polling its writers. A budget for each worker would either fail a skewed write or allow 400 times the limit.

These are all complete runs on a quiet machine. In none did a node exit, or the other team get an error. The limit is still missed.

| Build | Scale | Passed | Failures |
|---|---|---|---|
| Before the last seven kinds were added | 10 | 82 of 83 | The long `UNION ALL`, since fixed. |
| About 9cd19057 | 1 | 72 of 72 | |
| a06ede75 | 10 | 88 of 90 | 1.2 s, a pause of the test's own JVM, whose heap was then touched in full. 1.6 s beside `DISTINCT` of 450,000 long strings, when two workers collected for 76 to 97% of the time despite the throttle. |
| acc8c9c2 | 10 | 89 of 90 | 7.4 s beside strings of 6 MB, without a collection pause. The others took at most 0.65 s. |
| acc8c9c2 | 1 | 71 of 72 | `DISTINCT` of 200 KB strings exhausted the heap in one of the noisy team's queries. The longest query took 0.76 s. |
| 97913fdf | 1 | 72 of 72 | None; the longest query took 0.52 s. The exhausted heap did not recur, and was not fixed. |
| 97913fdf | 10 | 89 of 90 | 2.7 s beside computation on all cores, without a long pause; the cause is unknown. The others took at most 0.68 s. |

The 7.4 s probably come from the spare carrier, which serves only light teams. Since f33a4861, a team stops being light once it is ahead of
the last regular turn, and no such turn starts while the noisy team's calls last. 97913fdf lifts that bound after 100 ms without a regular turn.
Alternating on one machine, that case stalled for 5.2, 0.40 and 0.49 s before the change, and 0.54, 0.54 and 0.37 s after it.

## Wrong guesses

- **The remaining stalls are collection pauses.** On the coordinator they were at most 0.7 s; the rest was its carriers.
- **Every stall is the server's.** Stalls of 1.1 to 2.0 s in two overloads appeared in no node's log or profile. The test's own JVM ran
  ZGC on untouched memory. With G1 and a touched heap they were 0.1 and 0.3 s.
- **Any large copy of text should be announced.** That also charges a writer's row group, which is already counted. Only a
  selection that outgrows its source is.
- **The coordinator leaks in the soak.** Two class histograms five minutes apart differ by 5.3 MB: 1.8 MB of strings, 0.7 MB of queue
  history, 0.4 MB of table changes and about 600 entries of the plan cache. The history ends at an hour, the changes at 8,192 and the cache at
  4,096 entries. The strings are probably those of the cache and of the 2,000 retained profiles; no heap dump confirmed that.
