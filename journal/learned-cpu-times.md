# Correct the planner's estimates by each team's recent runs

## Problem and evidence

The estimate decides whether a query is short, its order on the workers, its threads and its forecast. In a warm full close at scale 1 (seed 90407, four workers),
only 43% of the queries above 24 ms of CPU time were within a factor of 1.5 of their estimate. The error is mostly the template's: the median ratio of measured to
estimated time ranged from 0.34 to 2.1 among the 20 larger templates, and within one of those the 90th percentile was typically 1.2 to 2.2 times the 10th.

## Options

The second and third rows were computed offline from that close's measurements, with two coordinators and one earlier close. The last column is from the [model](close-order.md#a-model-with-the-real-schedulers).

| Option | Long queries within 1.5 times | On the wrong side of the limit for short queries, of 6,000 | Narrow p99 with 1,784 threads |
|---|---|---|---|
| The planner's estimate | 43% | 276 | 0.8 s |
| One median ratio for each shape | Not computed | Not computed | 5.4 s |
| **The median of 1 and the last eight ratios of similar estimates** | 74% | 129 | 0.75 s |

One ratio per shape fails on lookups. A rare key is estimated at 0.02 ms and takes 1 ms, which is fixed cost, so the ratio is 50. A frequent key of the same shape is estimated at 2 ms, becomes
100 ms, and leaves the short lane. A sample therefore applies only to estimates within a factor of 4 of its own.

| Where to keep them | Assessment |
|---|---|
| In the managers' state | All coordinators learn at once. But every release would carry a shape, and the rule of learning would become part of the log's format. |
| **In each coordinator** | The log has only the corrected `Demand`. A coordinator learns from its own share of the statements, and forgets at a restart. |
| One history for all teams | Small teams would learn sooner, but an estimate would show what another team runs. |

## Decision

`CpuTimeHistory` has 512 shapes for each team. The initial ratio of 1 counts as a sample, so one cold run moves an estimate only by the root of its error. The vector changes only
beyond a factor of 4, and loses at most half of its threads, so that it does not follow noise. Plans that sleep or run in splits are not recorded.

By itself, on a quiet 32-core machine, it changed the close's p99 from 6.75 / 6.16 / 5.84 s to 6.73 / 5.90 / 5.37 s, and the narrow p99 from 3.46 / 2.86 / 2.80 s to 3.26 / 2.89 / 2.53 s.
The time to finish fell in proportion, and these closes came later on the same cluster, so **no gain of the close is shown**. The model agrees: even exact estimates lower its p99 by only 3 to 5%.

## Wrong guess

- **Better estimates shorten the close's tail.** The largest queries are the largest under either estimate, and the tail is decided by the teams' shares.
