# Measure what the fixes of 0.5.0 cost

The full close ran alternately on 0.4.0 (3e01579a) and on the fixed code, on an otherwise idle machine:
`taskset -c 0-15 bin/benchmark full_close --systems gangway --runs 1 --seed 70912`. No query failed or was wrong.

| Code | Time to finish (s) | p99 latency (s) |
|---|---|---|
| 3e01579a | 16.09 / 12.85 / 14.74 | 10.69 / 8.35 / 9.59 |
| 2bafcc5f, with about two thirds of the fixes | 13.24 / 13.67 / 12.23 | 8.02 / 9.08 / 8.00 |
| 3e01579a, in a second series | 21.18 / 13.59 / 15.27 | 13.69 / 9.20 / 10.20 |
| 63a6b06f, with all of them | 14.08 / 13.75 / 13.60 | 9.65 / 9.42 / 8.97 |

The difference is within the spread of the runs. Each bug's file has its costs in availability, formats and protocol.

At 63a6b06f, `bin/test-faults reclaim` found no violation. Threads were free on the workers after at most 0.23 s with kills, and
6.35 s with pauses. In `peak --pairs 2`, the median ratio of p99 with and without the kill was 1.00. `soak` passed at 73b809fd.
