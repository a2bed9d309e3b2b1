# Make a wide grant cheap in the ledger

## Problem and evidence

The target is 20,000 durable grants per second with 1,000 workers, 500 teams and 30,000 queued tickets. With month-end's
widths, release 0.1.0 reached it in two runs of three. Each worker had a sorted array of its grants, so a full-width
release made 1,000 binary searches and array copies. With full-width vectors, reserving and releasing took about half of the
samples of the leader's I/O thread.

## Options

`ManagerBenchmark` on an idle 32-core machine, alternating, in grants per second. The second row includes the unrelated fixes
up to ed001f8.

| Option | Month-end widths | Full width |
| --- | --- | --- |
| An array for each worker (d0da908) | 19,807 / 20,349 / 20,896 | 5,542 / 5,094 / 5,010 |
| An array with bit masks for each 64 workers, one count of free threads, cached queue heads | 34,170 / 34,669 / 40,728 | 17,046 / 14,536 / 17,474 |

Keeping no index was rejected by an estimate. Each fence sync would scan all live grants, and a revoked full-width grant
causes 1,000 syncs.

## Decision

Blocks of 64 workers (4e261bd). No decision changed: `bin/simulate compare` prints the same figures, and the released logs replay.

The leader now uses about one core, or 27 µs for each grant, and a grant's two commands and three events share one lock.
The state machine alone makes 40,000 to 70,000 grants per second on a loaded machine, and most of its time goes to
cache misses in tree and hash maps. Encoding events outside the lock and a queue in an array would come next.

## Wrong guess

A capacity check without an early exit can be vectorized, and was expected to win. Most checks are of heads that do not
fit, and those end after a few workers. `bin/simulate benchmark` made 35,658 and 33,594 grants per CPU second with it, and
52,426 and 42,363 with the plain loop.
