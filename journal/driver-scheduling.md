# Share cores among drivers that outnumber them

## Problem and evidence

A worker reserves up to 256 threads for a few cores, and one team may hold 48. The operating system and the JDK's virtual thread scheduler know nothing of teams, and the JDK's never preempts. Most month-end tasks are short, so each thread wake-up is a visible part of their cost.

## Options

Only the last option was built; the comparison is by reasoning.

| Option | Fairness | Cost |
|---|---|---|
| A platform thread per permit | Per thread, so a flood gets 48 times a lookup's share | 256 threads in each of 400 workers on a test machine |
| Resumable drivers on one thread per core | Any policy | Every operator becomes a state machine, including those that spill |
| Virtual threads that need one of `--cores` slots | Any policy | A clock read per batch, and a lock per 250 µs |

## Decision

Virtual threads behind a scheduler. A thread is started or unparked only when it has a core, so becoming runnable costs one wake-up. A task starts with one driver, and gains more only while a core is idle or its query keeps the core after a whole slice. The second condition matters under a flood: with idle cores as the only trigger, a small team's one query could never use more than one core of its fair half.

Four-key lookups from psql, 200 in sequence, on 4 workers, while 6 clients of another team repeat one of the trace's giant scans. One run each, on a 32-core machine shared with other jobs at a load average near 100.

| Lookups | p50 (ms) | p99 (ms) |
|---|---|---|
| No flood | 5.7 | 14.0 |
| From another team than the flood's | 11.3 | 46.7 |
| From the flooding team, where they also wait for admission | 5.8 | 519.1 |

The 2 ms slice and the 250 µs threshold are estimates. A slice of 16 ms gained nothing measurable (`control-path-cost.md`). A profile in which mounting and unmounting threads is significant would favour resumable drivers.
