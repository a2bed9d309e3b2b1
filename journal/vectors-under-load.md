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

The third. Its gain was not measured by itself: it landed together with other changes before the next quiet measurement.
Its cost is that a giant that is planned during its team's burst keeps its small vector after the burst. `EXPLAIN` shows
the vector of a query that runs alone. A trace in which such a giant determines the time to finish would argue for
planning again at the head of the queue.
