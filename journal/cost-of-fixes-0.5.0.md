# Measure what the fixes of 0.5.0 cost

The full close ran alternately on 0.4.0 (3e01579a) and on the fixed code, on an otherwise idle machine:
`taskset -c 0-15 bin/benchmark full_close --systems gangway --runs 1 --seed 70912`. No query failed or was wrong.

| Code | Time to finish (s) | p99 latency (s) |
|---|---|---|
| 3e01579a | 16.09 / 12.85 / 14.74 | 10.69 / 8.35 / 9.59 |
| 2bafcc5f, with about two thirds of the fixes | 13.24 / 13.67 / 12.23 | 8.02 / 9.08 / 8.00 |

The difference is within the spread of the runs. Each bug's file has its costs in availability, formats and protocol.
