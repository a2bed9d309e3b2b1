# Show the cluster during month-end close without slowing it

## Problem and evidence

With 3,000 queries in flight, the console and the `gangway.*` tables must answer within 1 s, and an open console must
cost under 2%. All figures are from the month-end trace (6,000 queries, 3,000 clients, 3 managers, 2 coordinators) on a
32-core machine that other jobs kept at a load average of 140 to 170, and once 500. Costs are therefore CPU time.

## Options

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Source of a page | Bounded reads: one sum per team, each queue's first ticket, 100 tickets | SQL on the system tables. `gangway.reservations` has a row per grant and worker, up to 256,000 at 1,000 workers. |
| Usage | Counters in the replicated state | Counters on coordinators, which lose them on restart and miss adopted tickets. |
| History | Each coordinator samples those counters every 2 s | A replicated time series, which would enlarge every snapshot. |
| Progress | A request to the query's workers while its page is open | Counters in every keep-alive, which all queries would pay for. |
| 1,000 workers | A canvas; a cell is at least 4 pixels and shows the greatest value | The mean, which hides the one full worker that blocks a wide query. |
| Front end | ES modules with JSDoc types | A framework, which would make Node.js a requirement of the build. |

## Measurements

With 4 workers, each request sent every 2 s during two warm runs (21 or 22 samples each). The sampled peak was 2,677 in
flight, and about half of the samples fall outside the burst, so the maximum is the figure that matters.

| Request | Median (ms) | Maximum (ms) |
| --- | --- | --- |
| The slowest of the overview's three requests | 106 | 410 |
| 100 queued tickets | 59 | 370 |
| `/metrics` | 123 | 875 |
| Unfinished `gangway.tickets` | 32 | 492 |
| The slowest of six other system tables | 63 | 610 |
| All of `gangway.tickets`, with 18,000 to 30,000 finished | 541 | 3,892 |

In the three runs before these, from a cold start, the maxima were 944 ms for a table and 1,006 ms for `/metrics`. The
scan of the whole history misses the target. It reads pages of 2,000 tickets one after another; [later work](ticket-history-scan.md)
reads several at once.

The CPU time of all nodes for one trace was 99.9, 90.8 and 93.4 s without the overview's requests, and 99.1, 100.9 and
91.9 s with them, in the order off, on, on, off, off, on. The means differ by 2.8%, but the spread is 10%, so this can't
resolve 2%. On the idle cluster, the same requests added 0.06, 0.18 and 0.13 CPU seconds in 10 s. For a 17 s trace that
is an estimated 0.2%, and somewhat more with the larger replies under load.

## Wrong guesses

- **Keeping the plan of every query that ran for 1 s is free.** With 64 workers at load 500, ordinary queries took that
  long, and formatting plans was 16 of a coordinator's 137 profile samples. Retention is now limited to five plans per
  second; that was not profiled again. The log line of slow queries was 7 more samples, and remains.
- **The workers can report reserved threads.** They reported 2,220 while the ledger held 9,799, because a worker frees
  its part of a grant before the slowest worker does. The map showed room on a worker for which tickets were waiting. It
  now shows the ledger.
- **A page can wait for a linearizable read.** During elections under overload, the overview returned 503. It now waits
  600 ms, and then shows the last state with its age.
- **Worker indexes are a natural column order.** They follow registration, so the axis read 43, 10, 50. Columns are now
  sorted by name.
