# Forecast a ticket's start and finish

## Problem and evidence

Nobody was told how long a wait would be. The goal is a factor of 2 for 80% of the tickets that wait above 2 s in a close.

## Options

| Question | Option | Assessment |
|---|---|---|
| Where | In the state machine | The notice is a replicated event, so the formula would be part of the log's format. |
| | In coordinators | Each notice needs a read of the managers, and coordinators disagree. |
| | **In a manager, as a reply or event leaves it** | No further message, and constant time for a notice. |
| How | The position over the team's recent rate | There is no rate at the start of a burst, and it ignores sizes. |
| | **The work ahead, in a fluid model of the teams' shares, times the team's recent pace** | The pace covers wrong estimates and sleeping queries. |

The first and second options of each question were rejected by reasoning. The [model of the close](close-order.md#a-model-with-the-real-schedulers) chose how much of the other teams' backlog competes.

| Multiple of the backlog | Notices within a factor of 2 (%) | Later reads (%) |
|---|---|---|
| 1 | 89 to 90 | 90 to 91 |
| 2 | 62 | 84 |
| 1, in a close that is three times as long | 68 | 82 |
| 2, likewise | 76 | 67 |

The multiple is 1.25. Discounting the work that stays parked on the workers gained nothing. With `fair`, the model reached only 71% and 59%; that was not measured on real processes.

## Measurements

Four workers ran on a quiet 32-core machine, in three clusters. An administrator read `gangway.tickets` four times a second. Cells are the percentages within a factor of 2 of the real remaining wait,
for the 800 to 2,100 tickets that waited above 2 s. Month-end had scale 2 and 4,000 clients, and nothing was tuned on it.

| Workload | Notice | First read | All reads with over 1 s left | Finish, with over 2 s left |
|---|---|---|---|---|
| Full close, second on the cluster | 72 / 74 / 60 | 93 / 84 / 80 | 80 / 83 / 77 | 78 / 74 / 74 |
| Month-end, after six full closes | 91 / 96 / 79 | 87 / 90 / 84 | 45 / 63 / 34 | 69 / 70 / 65 |
| Full close, first on the cluster | 2 / 15 / 22 | 2 / 5 / 28 | 0 / 1 / 23 | 25 / 31 / 44 |

**The goal is met for a ticket's first read on a warm cluster, and missed otherwise.** In a first close the median forecast is 3 to 20 times too long. The probable cause is the pace of the first seconds, in which
the JVMs compile, so that it predicts a slowness that soon ends. Month-end at scale 0.7 on 8 overloaded cores had the same error: 11%, and 5 to 7 times too long. Its workers used only a third of
those cores, so the estimated work was not what the tickets waited for. A pace by the number of grants is the next thing to try.

## Second round: a slow pace ends

In a first close the cluster finishes 0 to 3 s of estimated work in each of its first four seconds, and 25 to 38 s from the eighth on. The managers' logs of nine closes on 8 busy cores were replayed offline against several formulas. Cells are the
percentages of notices within a factor of 2, for waits above 2 s.

| Formula | Two first full closes | Three warm ones | Two small first closes |
|---|---|---|---|
| The model over the team's pace | 15, 13 | 26, 33, 52 | 0, 0 |
| The model alone | 56, 56 | 80, 79, 54 | 0, 0 |
| The pace, but at most 0.7 times the model plus the team's busy time so far | 68, 61 | 81, 75, 62 | 30, 89 |
| Its geometric mean with the position over the rate of grants | 54, 54 | 65, 58, 57 | 31, 84 |
| 0.7 times the model plus 2 s | 75, 78 | 93, 85, 75 | 41, 100 |

The last row wins only because shorter waits are not scored, and was not built. The forecaster now ignores a pace above 1 on saturated workers, and expects a slower one to last half as long as the saturation has. Without saturation, as behind sleeping
queries, the pace counts in full. On the 32-core machine:

| Close | Notice | First read | All reads with over 1 s left |
|---|---|---|---|
| First, before | 0 / 0 / 4, and 16 to 23 times too long | Not run | Not run |
| **First, now** | 63 / 83 / 66, with a median ratio of 1.0 to 1.2 | 71 / 65 / 14 | 39 / 43 / 7, about 2 to 3 times too long |
| **Warm, now**, with 256 threads | 59, 65 / 47, 82 / 72, 51 | 74 / 69 / 93 | 68 / 70 / 73 |

**The goal of 80% is still missed**, and warm closes gained nothing; their reads may have lost some points against the first table, which had another seed. Their long waits are forecast too short, by a median of 0.5 to 0.7, and their waits of 1 to 2 s too long. A persistence of 2 instead of 0.5 would have given the notices
57 to 95%, but lengthens the forecasts that are already too long. What decides is probably whether a team gets loans, which the model lacks.

## Third round: the shipped defaults

With 320 threads, three clusters on the 32-core machine (seed 77431) logged each notice with the inputs of its forecast. Cells are the percentages within a factor of 2, for the 150 to 1,500 tickets that waited above 2 s.

| Formula | First close | Second | A later one |
|---|---|---|---|
| **The current one** | 63 / 63 / 76 | 86 / 87 / 94 | 99 / 100 / 92 |
| 1.5 times that | 50 / 58 / 70 | 88 / 77 / 67 | 94 / 24 / 65 |
| The current one plus at most 0.7 s | 66 / 62 / 82 | 98 / 87 / 87 | 98 / 81 / 100 |
| The model without the pace | 53 / 66 / 70 | 86 / 81 / 95 | 99 / 100 / 92 |
| Its geometric mean with equal shares of all busy teams | 38 / 31 / 45 | 47 / 44 / 14 | 42 / 0 / 21 |

**Warm closes meet the goal, and a first close misses it.** No formula was better throughout, so the current one stays. Shorter waits are forecast too long: of those between 1 and 2 s, 34 to 78% are within the factor, and of those between 0.3 and 1 s, 25 to 37%.

With seed 81239, the first close had 60 / 65 / 77%, the second 79 / 100 / 88%, the third 79 / 98 / 90%, and a close under `fair` 79 / 100 / 89%. The host was contended during the first of these clusters.

## Wrong guesses

- **An interval without a grant at its end has no information.** Dropping it lost the lookups that had ended inside it, and run times were forecast 50 times too long.
- **One pace fits waits and run times.** Behind a sleeping query, a count of 100 rows was to take 5 s. A run time is now at most twice the model's, or twice the team's recent ones.
