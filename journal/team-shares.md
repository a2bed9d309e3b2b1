# Give every team a share of every resource

## Problem and evidence

In 0.2.0 only threads and CPU were divided among teams. Within the documented limits, one team's 1,372 cursors ended a
coordinator, its 17 idle cursors made another team's 100,000-row query fail with 53100, and its 50 large joins delayed
another team's planning by 18 s. Of 300 queries that each took under 0.5 s alone, 15 failed when they ran together.

## Options

Only the last option of each table was built. The others were rejected by the reasoning given.

| How to divide bytes | Assessment |
|---|---|
| A fixed quota per team | With 60 teams, a query on an idle worker would spill at 1/60 of its memory. |
| A team may hold as much as stays free | Needs no revocation, but each further team gets half as much, and idle cursors keep their half for ever. |
| Wait until the bytes are free | Hold-and-wait between running queries, which gang reservation exists to prevent. |
| **Borrow freely, and revoke from the team that holds most** | A lone query keeps its speed, and a team within its share is never refused. |

| What follows a shortage | Assessment |
|---|---|
| Requeue, up to 8 attempts | Threads are free, so the ticket is admitted at once into the same shortage. The victim is the largest holder, often the query closest to its end. |
| Requeue with more threads, so that fewer run | A limit of 48 of 256 still admits four queries that may each need half of the disk. |
| Memory as a dimension of every vector | Needs reliable estimates. An overestimate idles the cluster. |
| **Requeue with a priority that one grant per worker holds** | The second attempt gets what it would get alone. The earmark covers the priority, so the wait bound is unchanged. |

## Decision

One class, `SharedResource`, divides seven resources on workers and coordinators. The cost is that repeated queries run one
at a time on a worker, and that one of them can hold the priority for its whole `max_run_time`.

`NoisyNeighborTest` at scale 1 found what the first version missed. It ran on 8 cores of a machine that other work shared,
with 1 GiB worker heaps and a 1.5 GiB coordinator heap. Cells are the other team's longest query, in seconds, from one run each.

| Overload | First version | Cause and change | Afterwards |
|---|---|---|---|
| Uncommitted `INSERT`s of 30 MB | 10.7, heap exhausted | The copies that a flush makes were not counted. | 0.2 |
| Large queries without a ticket | 5.9 | They take their permit first, run one per team, and yield by parking. | 0.7 |
| Computation without a ticket | 3.0 | The same. | 0.1 |
| Prepared statements | 1.8 | Not changed. | 1.4 |
| Large `INSERT`s | 1.2; 1 of 30 ended in 15 s | An idle connection kept its last analysis, so the others waited for memory. It is now freed. | 1.9; 19 ended |

No node exited and the other team had no error in any run, also with ten times the clients. Its limit of 1 s is missed: at
scale 1 in 5 of 25 overloads, by up to 1.9 s. At scale 10, before the last changes and at a load average near 100, it was
missed in 14, by up to 32 s. The three longest of those stalls fell to 0.4 to 1.8 s afterwards. The remaining ones are probably
collection pauses of a nearly full heap; that was not verified. [noisy-neighbors.md](noisy-neighbors.md) has their real causes.

Of 300 concurrent joins, sorts and aggregates in `SpaceShortageTest`, 148 needed a second attempt and none a third.

## Wrong guesses

- **A permit for large queries without a ticket can be taken when they turn out to be large.** By then each has its first
  batch, and 80 waiters held theirs uncounted. A plan that generates rows now takes its permit first.
- **Messages and syntax trees can share one resource.** A session holds its message while it waits for memory to parse it,
  so enough messages would leave every session waiting. This was found by reasoning.
- **A prepared statement costs its analysis.** Drivers prepare the same statements on thousands of connections, which share
  one analysis through the plan cache. Only the statement that caused the analysis is charged for it.
- **`Thread.yield` lets other connections run.** Behind 1,000 computing queries another team waited 24 s. With one such query
  at a time and a timed park in place of the yield, it waited 0.4 s. The two changes were not measured separately.
- **The unnamed statement is transient.** Drivers never close it, and 300 idle connections exhausted the heap with its text.
- **The largest team may fill the resource.** Another team's request for 200 bytes would then terminate one of its sessions.
  It now stops a sixteenth short.
