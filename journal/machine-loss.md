# Lose less time to a lost host

## Problem and evidence

With the [send window](send-window.md), `bin/test-faults --isolated congestion` still exceeded its limit of 1.5 times for 4 of 8 faults. The p99 was the
harder half. It belongs to the largest team, whose queries wait for each other, and it spans the fault.

Unless a section says otherwise, figures are single runs with seed 7103, on 8 cores that other work shared. The links are the limit, so that matters less than usual.

### Where the time went

A power loss at 2843fa60 raised the p99 from 10.0 to 17.6 s, and the bytes from 585 to 675 MB. The links together carry about 40 MB/s.

| Part | Measured (s) | Least possible (s) | How it was counted |
| --- | --- | --- | --- |
| Detection | 0.9 to 1.9 | 0.6 | From the fault to the verdict. A probe follows 0.4 s of silence, and needs one tick. |
| Waiting for the verdict, and the requeue | 0.1 to 0.25 | 0 | From the leader's log line to the coordinators' lines |
| Repeated work, apart from what is sent during detection | 0.5 to 1.9 | 0.8 | The added bytes. At best each of 12 teams loses half a query. |
| Lost capacity | 0.9 | 0.9 | Seven hosts each send 1.12 times as much, for the remaining 7.5 s. |
| Uneven load on those hosts | 1.5 to 2.5 | 0 | The neighbors of the lost host sent 100 MB, and the third host after it 56. |

The least p99 is thus 2.3 s above that without the fault: 1.23 times for 10 s, and 1.28 times for 8.3 s. The parts overlap and explain only about 6 of the 7.6 s.

## Options

Each row includes those above it. Cells list one run for each fault.

| Change | p99 without a fault (s) | p99 with one (s) | Time with one (s) | First failed attempt (s) |
| --- | --- | --- | --- | --- |
| Before | 10.0, 12.5, 10.4 | 17.6, 17.6, 17.4 | 21.7, 20.5, 21.1 | 1.9, not recorded, 0.9 |
| A silent host needs no long timeout, and the send backlog counts as delay | 9.1, 8.8, 8.4, 8.3 | 13.2, 15.0, 14.4, 16.4 | 18.1, 19.2, 19.7, 19.7 | 0.8 to 0.9 |
| Multiply each delay by the 8th power of the worker's recent work (removed) | 9.5 | 14.5 | 18.1 | 1.0 |
| Instead, `WorkLeveler` moves shards | 9.9, 8.3, 10.6, 10.2 | 14.1, 13.2, 13.5, 13.8 | 18.4, 18.6, 20.6, 18.9 | 0.7 to 1.0 |
| Lost bytes are refunded, and one verdict covers a silent host (seed 8211) | 10.3, 11.1, 10.1, 9.6 | 14.8, 12.8, 14.4, 13.6 | 18.7, 20.8, 19.0, 18.3 | 0.8 to 0.9 |

- **The backlog** made the close without a fault faster, which raised the ratios: three of those four runs failed.
- **Leveling** brought the busiest remaining host from 1.2 to about 1.06 times their mean. A model of the replica choice gave 1.35 to 2.1 without it, at least 1.16 with
  any prices, and 1.06 with moves, for 11 tasks instead of 9. With the fewest tasks, the gaps in the ring allow no even cover.
- **The refund** should help the largest team, which spreads its share over most queries. Its gain is within the noise of these runs.
- **Writes with client input** were never repeated early, although their input was kept. One attempt in most runs therefore waited 4.4 s for the death verdict.
  The last attempt now fails after about 1.1 s.

### On a quiet machine, with compressed pages

Since 5b991694, pages of text are compressed, which halves the scenario's bytes and its time. Detection takes as long as before, so the least ratio rose to about 1.35. These are six runs on 8 quiet
cores, two for each of the seeds 9141 to 9143. Without a fault, the close took 7.2 to 9.5 s, with a p99 of 3.5 to 5.3 s.

| Fault | Ratio of the time | Ratios of the p99 | Passed |
| --- | --- | --- | --- |
| Power loss | 1.27 to 1.31 | 1.21, 1.28, 1.37, 1.37, 1.52, 1.75 | 4 of 6 |
| Pause | 1.07 to 1.27 | 1.24, 1.31, 1.31, 1.44, 1.59, 1.60 | 4 of 6 |
| Cut off | 1.12 to 1.36 | 1.35, 1.57, 1.60, 1.60, 1.60, 1.61 | 1 of 6 |
| Partly connected | 1.21 to 1.38 | 1.37, 1.53, 1.68, 1.73, 1.81, 1.91 | 1 of 6 |

**The time is within its limit in all 24 runs, but the p99 in only 10.** The first attempt failed after 0.5 to 1.0 s, and a fault added 1.0 to 3.2 s to the p99. No query failed, no answer was wrong,
and no healthy worker was marked dead.

### With shared backlogs

After the changes to the [choice of replicas](replica-choice.md), the scenario ran only on cores that other work shared, with load averages of 50 to 160 on 32 cores. These are all ratios of the p99, over several builds and seeds.
No query failed, no answer was wrong, and no healthy worker was marked dead.

| Fault | Limit | Ratios |
| --- | --- | --- |
| Pause | 1.5 | 1.33, **1.72** |
| Cut off | 1.5 | 1.35, **1.94**, 0.97, 1.29, **1.58**, 0.94 |
| Partly connected | 1.5 | 1.38, **1.50**, 0.90, 1.44, **1.57** |
| Power loss | 1.5 | **1.98** before a [wrong false alarm](retry-collapse.md#later-findings) was fixed, **1.52**, 1.28 |
| Slow CPU, and one slow worker | 1.3 | 1.10, 0.96, and 1.10 |
| Packet loss | 1.3 | 1.00, 1.08, 1.10 |
| Slow link | 1.3 | **2.48**, **2.13**, **1.70**, **1.46**, **2.14** |

The run of one slow worker failed nevertheless, because its baseline repeated two attempts on a stale connection from the power loss before it. The ratios below 1 show how noisy the baselines were. The slow CPU now passes, and the losses of a host are
as near their limit as before.

### The order after a fault

A fluid model of the scenario, with one shared link and equal shares for the teams, gave a close of 8.1 s and a p99 of 4.4 s, as the real one does. Cells are the median ratio of the p99 over 24 seeds, and in parentheses the mean ratio of the p50.

| Order of the link after the fault | Detection in 0.5 s | In 0.9 s | In 1.4 s |
| --- | --- | --- | --- |
| The teams' shares, with the refund | 1.45 (1.35) | 1.54 (1.36) | 1.65 (1.38) |
| A team's weight times its repeated attempts | 1.17 (1.71) | 1.27 (1.79) | 1.38 (1.81) |
| The teams with repeated attempts pool their shares, oldest first | 1.22 (1.69) | 1.26 (1.85) | 1.31 (2.02) |
| **Repeated attempts first, oldest first** | 1.18 (1.72) | 1.18 (1.88) | 1.20 (2.06) |

**Faster detection could not have met the limit**, and would have repeated more attempts on starved machines. With equal shares, a fault adds the same seconds to every running query, including the one that was the p99 already.
The new order takes that time from the younger queries. It replaces the refund, and has its bound of 8 MiB for each team and worker.

These are the real losses of a host, of all four kinds, on cores that other work shared. Each row includes those above it, and a cell has one value for each run.

| Change | p99 with the fault (s) | Ratios of the p99 | p50 with the fault (s) |
| --- | --- | --- | --- |
| Before | 7.0, 6.1, 7.0 | 1.29, 1.36, **1.62** | 2.3 to 2.5 |
| [Reno](congestion-control.md) | 7.1, 6.6 | **1.61, 1.56** | 2.3 |
| Repeated attempts first | 6.6, 5.0, 6.0, 5.6 | 1.42, 1.07, 1.14, 1.42 | 2.5 to 3.2 |
| Older tickets that survived go first too | 5.1, 5.3, 6.4, 5.7, 5.5, 5.4, 6.1, 9.6, 6.0, 6.1 | 1.28, 1.04, 1.28, 1.09, 1.07, 1.36, 1.08, 1.03, 1.10, 1.44 | 2.7 to 3.1 |

The 9.6 s ran beside another cluster, like its baseline. **The price is the p50**, which is about 2.0 s without a fault. The time to finish is unchanged, at up to 1.39 times. Two whole runs of the scenario, with seeds 6601 and 6602, passed all 16 faults.

Workers of one host share its link equally, whatever they send. Twice the window for a worker with repeated attempts gave a mean p99 of 4.9 instead of 5.1 s in five alternating pairs, which is within the noise, and was not kept.

In both of those whole runs, one write took 7 s while a host was partly connected. Its attempt ended with too few replicas in sync, and the next one succeeded. The scenario has no limit for writes.

## Decision

All but the multiplied delays and the refund stay; the former were never committed. Leveling lasts only 10 s after a verdict, because it ignores the speeds of machines. The short timeout of a host rises after a stall, because hypervisors stop
whole hosts. It has not run on a real network, where the first such stall will repeat attempts.

What remains is the repeated work. Each worker serves the oldest query that it takes part in, so a team has about three under way on each host. Only an order
that the workers of a host share would reduce that.

## Wrong guesses

- **Detection is the largest part.** One run of the old detection took 0.9 s and still had a ratio of 1.67.
- **Delays would spread the repeated attempts.** They are all planned within 50 ms, from reports on the attempts that have just failed. Those ranged from 9 ms to 5.7 s,
  so nearly every plan chose the same seven workers. A verdict now replaces the reports by their median.
