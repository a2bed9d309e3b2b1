# Measure what the fixes of 0.5.0 cost

The full close ran alternately on 0.4.0 (3e01579a) and on the fixed code, on an otherwise idle machine:
`taskset -c 0-15 bin/benchmark full_close --systems gangway --runs 1 --seed 70912`. No query failed or was wrong.

| Code | Time to finish (s) | p99 latency (s) |
|---|---|---|
| 3e01579a | 16.09 / 12.85 / 14.74 | 10.69 / 8.35 / 9.59 |
| 2bafcc5f, with about two thirds of the fixes | 13.24 / 13.67 / 12.23 | 8.02 / 9.08 / 8.00 |
| 3e01579a, in a second series | 21.18 / 13.59 / 15.27 | 13.69 / 9.20 / 10.20 |
| 63a6b06f, with the fixes up to it | 14.08 / 13.75 / 13.60 | 9.65 / 9.42 / 8.97 |
| 3e01579a, with seed 70913 | 14.69 / 13.77 / 14.10 | 8.71 / 8.56 / 8.76 |
| 396cb942, with that seed | 13.08 / 12.87 / 13.47 | 8.53 / 7.93 / 8.66 |
| 3e01579a, with seed 70914 | 15.22 / 15.30 / 13.87 | 10.19 / 10.26 / 9.06 |
| f1455e98, with that seed | 19.78 / 14.33 / 14.34 | 12.99 / 9.34 / 9.76 |

The difference is within the spread of the runs. In the third series, the managers' peak memory rose from 143-167 MiB to 187-246 MiB, and in the fourth from 153-190 MiB to 210-249 MiB. Each bug's file has its costs in availability, formats and protocol.

At 1dc3d031, `bin/test` took 81 minutes on two cores, with processes that saw 24 GiB. Their resident memory was sampled every 3 s, and reached
9 GiB. Only one case of `StorageLimitTest` failed, because it assumed a manager's heap of 4 GiB. It now sets that heap.

At 63a6b06f, `bin/test-faults reclaim` found no violation. Threads were free on the workers after at most 0.23 s with kills, and
6.35 s with pauses. In `peak --pairs 2`, the median ratio of p99 with and without the kill was 1.00. `soak` passed at 73b809fd.
