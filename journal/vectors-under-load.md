# Shrink a task's threads while its team has many statements in flight

## Problem and evidence

In the first side-by-side runs of month-end (commit 56a896b, 16 cores), narrow queries had a median of 1.2 s but a p99 of
7.4 s. A giant query preferred up to one thread per core for each of its stages, so about three filled a team's limit of
48. Admission inside a team is in ticket order, so the lookups of the two teams that send most giants waited for nearly all
of them. The extra threads bought nothing, because the workers' cores were already busy: in single runs, giants cost 13 to
24% less CPU time at one thread per worker.

## Options

| Option | Assessment |
|---|---|
| Lower the plan's whole thread limit | It also splits stages into phases, which buffers large shuffles. Not built. |
| Shrink by the coordinator's total load | A small team's only query would be serial during another team's burst. Not built. |
| Give a task the limit divided by its team's statements at this coordinator | Needs no message, and leaves a lone query unchanged. Built in 996b287. |

## Decision

The third. Its cost is that a giant that is planned during its team's burst keeps its small vector after the burst. `EXPLAIN` shows
the vector of a query that runs alone. A trace in which such a giant determines the time to finish would argue for
planning again at the head of the queue.

## Later measurements

Each option alone, in the setting of [driver scheduling](driver-scheduling.md#later-measurements).

| Option | Time to finish (s) | p99 (s) | Narrow p99 (s) | Giant p99 (s) |
|---|---|---|---|---|
| No shrinking | 6.17 | 3.76 | 3.65 | 4.33 |
| **One thread per task** | 5.92, 6.82, 6.62 | 3.41, 4.12, 3.98 | 3.19, 3.90, 3.62 | 4.77, 5.66, 5.42 |
| One thread per worker, with shuffles of up to 64 MiB buffered | 6.59, 6.69 | 3.76, 3.91 | 3.52, 3.73 | 5.50, 5.59 |

At equal time to finish, shrinking takes about 0.3 s from narrow queries' p99 and adds 0.7 s to that of giants. Buffering
was expected to let twice as many giants in, and so to free their teams' lookups. It gained nothing measurable.

## One thread for all tasks

A giant needs 2 to 5 threads per worker even at one per task, so a team could admit only about 16 of them. 0.3.0's minimal vector ran stages one after another and stored
their shuffles, which it allowed up to 32 MiB per worker. Five of the full close's seven largest shuffles are at or above that.

Since ece1eeb2 the tasks share the permit instead: a driver passes it on when it blocks, or after 10 ms. Nothing is stored, so the limit and the fallback for lack of space are gone.
A blocked driver holds no permit, so there is no hold-and-wait. [Short queries](short-queries.md#second-round) has the gain. Plans above 1 s of estimated CPU time per worker keep a thread
per task, because they may outlast the burst.
