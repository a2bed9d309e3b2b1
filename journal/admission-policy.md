# Admit whole vectors by team order, current share, one earmark and aging

## Problem and evidence

Thousands of queries, 4 to 400 workers wide, compete for threads under a limit per team and worker. Three failures are
known for this setting: deadlock from partial reservation, overbooking from stale views, and starvation of wide queries.

`bin/simulate compare` reproduces all three (commit 428adcf, seed 1, 600 simulated seconds, 400 workers of 256 threads,
limit 48, 3,000 closed-loop clients). It is deterministic, and runs the production `AdmissionScheduler` for the last two
designs. A reserved thread is a dedicated core in this model.

## What the research contributed

- **Gang scheduling.** All-or-nothing removes hold-and-wait but not starvation. From EASY backfill we took the
  protection of one waiter, which is our earmark. Batch schedulers backfill by run-time estimates. Queries have no
  reliable ones, so we backfill by threads only: a later query must leave room for the waiter. As there, the bound
  needs an enforced maximum run time.
- **Fair queueing.** It gave one queue per team, and weights. Its virtual time lost: in the model that preceded the
  implementation, one giant query moved its team's tag so far ahead that the longest wait at a queue head was 315 s,
  against 36 s for the order by threads held now, and 17 s with aging. One global FIFO used 23% of the threads.
- **Leases** bound how long a dead holder delays a waiter. See `leases-and-fencing.md`.

## Options

| Trace | Design | Queries admitted | Full-width admitted | Longest full-width wait (s) | Peak team threads |
|---|---|---|---|---|---|
| Two full-width clients | server by server | 0 | 0 | deadlock | 0 |
| | views 500 ms stale | 740 | 740 | 2.0 | **96** |
| | shipped | 586 | 586 | 2.0 | 48 |
| Own team's flood | views 500 ms stale | 899,708 | 0 | never admitted | **276** |
| | first-come retry | 653,387 | 0 | never admitted | 48 |
| | shipped, FIFO | 211,550 | 68 | 8.2 | 48 |
| | shipped, backfill | 337,142 | 85 | 6.5 | 48 |
| Other teams' flood | first-come retry | 862,876 | 0 | never admitted | 48 |
| | shipped, FIFO | 503,608 | 590 | 0.6 | 48 |
| | shipped, backfill | 712,747 | 586 | 0.5 | 48 |
| Mixed widths | first-come retry | 3,838,658 | 0 | never admitted | 48 |
| | shipped, FIFO | 250,416 | 2,165 | 53.7 | 48 |
| | shipped, backfill | 1,386,549 | 2,071 | 84.8 | 48 |

## Decision

Team FIFO, share order, one earmark, and aging. Backfill is a per-team option, because it changes the start order.

The cost is the count of narrow queries: first-come retry admits 1.7 to 15 times as many. Part of that is the threads
that it never gives to full-width queries, and part is head-of-line blocking inside a team. The model probably
overstates both, since real reserved threads share cores. Idle cores beside long queues on a real cluster would be the
reason to make backfill the default.

A pass checks every team's head, so each head caches whether it fits its team's limit and which worker last lacked
capacity. A head that is still blocked then costs one comparison, whatever its width. The caches' gain was not measured
separately.

Caching each team's share and the blocked thread count, and dropping blocked heads in bulk once the earmark is set, changed
no decision in `bin/simulate compare`. In three alternating pairs of `bin/simulate benchmark`, at a load average near
100, the medians rose from 11,800, 18,400 and 15,300 to 17,700, 22,100 and 16,400 grants per CPU second.

## On real machines

`3f26d35` has first-come retry, one global FIFO and fixed vectors, and `5a430ad` removes them.
[Benchmarks](benchmarks-0.2.0.md#admission-policies) has the runs, on 32 workers with tight capacity. The shipped policy
stays: it finishes as soon as the others, and more than halves the median team's p99. Its cost is the overall p99, which the
largest teams determine, and which is 11 to 18% above that of the other two orders.

| The model predicted | Measured |
|---|---|
| A global FIFO has a tenth of the throughput | Wrong: 10% slower in the median. Threads share cores, so a blocked head leaves few of them idle. The median query took 2.5 times as long. |
| First-come retry starves wide queries | Right, as far as a finite trace can show: in two of three runs, a query waited until the close had nearly ended. |
| Shrinking raises throughput, but makes giant queries 2 to 4 times slower | Throughput rose by 35%. The giants' p99 fell, from 11.3 to 8.8 s, since further threads had found no free core. |

## Wrong guesses

- **"Leave room for the head" can mean the same in backfill as in the earmark.** A head that waits for its team's limit
  has no room by definition, so on its workers nothing could overtake. The shipped rule counts only backfilled threads
  against such a head. This was found by reasoning. With no rule at all, a head waited for a whole 60 s trace against a
  bound of 7 s (`PlantedBug.UNRESTRICTED_BACKFILL`).
- **The bound must add the lease and the aging threshold to the run time.** The managers free a grant at `max_run_time`
  without its coordinator, and a head ages while it waits for its team's limit. The bound is now
  max(R, 5 s) + T × (R + 1 s), with R the run time alone.
- **Earmarks for all aged heads would remove the factor T.** T heads that each need all capacity run one after another
  under any policy.
