# Share cores among drivers that outnumber them

## Problem and evidence

A worker reserves up to 256 threads for a few cores, and one team may hold 48. The operating system and the JDK's virtual thread scheduler know nothing of teams, and the JDK's never preempts. Most month-end tasks are short, so each thread wake-up is a visible part of their cost.

## Options

At first only the last option was built. [Later measurements](#later-measurements) include platform threads.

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

## Later measurements

Month-end on 16 cores, with 0.1.0's operators. Options were switched on one warm cluster while another cluster ran on the
machine's other 16 cores. The client did not check answers. Equal runs differ by up to 15%, and p99 follows the time to
finish, so the last column is the better measure of an order.

| Option | Time to finish (s) | p99 (s) | Narrow p99 (s) | Workers' CPU (s) | Time less p99 (s) |
|---|---|---|---|---|---|
| Least service first, by slice (0.1.0) | 6.14, 6.11 | 3.77, 3.90 | 3.62, 3.80 | 71, 71 | 2.37, 2.21 |
| A deadline that holds for a growing budget | 6.25 | 3.94 | 3.78 | 69 | 2.31 |
| **And the planner's estimate as the initial size** | 5.92, 6.82, 6.62 | 3.41, 4.12, 3.98 | 3.19, 3.90, 3.62 | 69, 74, 76 | 2.51, 2.70, 2.64 |
| With a delay of 20 times the size, not 100 | 6.60 | 3.83 | 3.68 | 74 | 2.77 |
| With slices of 10 ms | 5.82 | 3.53 | 3.43 | 69 | 2.29 |
| With a new platform thread per driver | 8.04 | 5.15 | 4.81 | 82 | 2.89 |

- **Order.** a398617 replaces the first option, which is in d0da908, by the third. Month-end's p99 gains about 0.3 s at
  equal throughput, which is within the noise of single runs. The clear gain is [during a flood](flood-fairness.md).
- **The limit of any order.** The 60 slowest queries were 56 giants and 4 others. The next 90 were mostly short queries of
  the team with most giants, which wait for admission behind them, as `queue_order = 'fifo'` promises. That team gets only
  its fair share until the others are done, so p99 stays near half of the time to finish. Less CPU time is the remedy.
- **Morsels** of 32 blocks instead of 4 changed nothing measurable: 7.32 s against 7.25 s for the second run.
- **A pool of platform threads** behind the same scheduler took 76 CPU seconds, 7.2 of them in the kernel, against 74 and
  4.6 in the preceding, colder run. Commit a869cad adds it, and 191b744 removes it.
- **Resumable drivers** were not built. The scheduler and the carriers' wake-ups are 4% of a worker's samples, which
  bounds their gain.

Wrong guess: running giants one after another would halve their p99. It shortens only their mean.

## The worker's own carriers

On the JDK's scheduler, all drivers shared one pool of carriers. An unprivileged thread cannot regain a lowered priority, so a lookup ran at the same nice value
as a flood, and it waited for a core while every driver was in a step without a checkpoint. Each switch also woke a carrier and read the CPU clock twice.

| Option | Assessment |
|---|---|
| A platform thread per driver, lowered once it is heavy | Public API, but 256 threads per worker, and it lost above. |
| The JDK's pool, with a kernel slice length per driver | Reversible, but needs Linux 6.12, and longer slices did not lower the p99. |
| **An executor of our own for each virtual thread** (ece1eeb2) | Two pools of carriers. A carrier takes the next driver itself, and reads its clock at most every 200 µs. |

JDK 25 offers the last only through a package-private constructor, so workers open `java.lang`. The launcher accepts no other JDK. By itself the change left both closes as they
were: 9.3 s against 9.4 and 9.1 for month-end, and 28.7 against 28.4 for the full close. The clock reads had seemed to be 7% of month-end's worker CPU in a profile, but the tickets' CPU time stayed at 39 s against 39 and 41.

**A deadlock.** At first, a driver that was woken to take a contended lock also went through the scheduler. A carrier then waited for a JDK lock, while linking a
`VarHandle`, behind the very driver that it had just unmounted. Any lazily linked lambda under the scheduler's lock could do the same. Since 42fb7346 such a driver continues on the JDK's scheduler
up to its next checkpoint, so nothing that it needs can wait for it. Afterwards, 200 worker starts with 12 concurrent first queries all succeeded.
