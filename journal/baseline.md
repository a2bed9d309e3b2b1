# The baseline

The tag `baseline` is `22dc27860ccb1b0aed4fdbbb928cb3177e8fd437`. It already has the first Vector API work.

In a fresh clone it passed `bin/test` and the demo on 32 cores, and the demo on 2 cores. It has two known defects, both
fixed later. On 2 overloaded cores, two tests failed because of races in the tests (fixed in `ffe0c1c` and `e6aef9b`; the
second test then failed on the baseline's product code). And on 64 workers, 50 month-end queries failed (a relay defect
above 32 workers, fixed in `efeda53`).

## Figures

Month-end at scale 1: 3,000 clients, 6,000 queries, 4 workers, 2 coordinators, 3 managers, and a seed that nobody had
used. Servers and client shared 16 of the 32 virtual cores of an otherwise idle AMD EPYC guest with 125 GiB. Each round
ran the four systems in turn. All answers of all systems were right. [Benchmarks](benchmarks-0.2.0.md#method) has the
peers' settings.

```sh
taskset -c 0-15 bin/benchmark --seed 90417 --systems gangway,baseline,duckdb,trino --trino-preparation-cpus 0-31
```

| System | Time to finish (s) | p50 (s) | p99 (s) | Narrow p99 (s) | Giant p99 (s) |
|---|---|---|---|---|---|
| Baseline | 6.33 / 5.43 / 4.87 | 0.70 / 0.42 / 0.20 | 4.31 / 3.54 / 2.93 | 4.28 / 3.52 / 2.92 | 4.57 / 3.79 / 3.19 |
| DuckDB 1.5.6, pool of 16, `threads=1` | 14.5 / 14.6 / 14.3 | 5.22 / 5.39 / 5.29 | 7.21 / 6.99 / 6.87 | 7.21 / 6.98 / 6.86 | 7.98 / 7.99 / 7.84 |
| Trino 476, tuned | 142 / 126 / 116 | 31.3 / 28.0 / 25.0 | 115 / 100 / 92 | 115 / 100 / 92 | 111 / 98 / 93 |
| `215d74a`, after the first speed work | 5.82 / 5.01 / 4.86 | 0.55 / 0.26 / 0.21 | 3.78 / 3.15 / 3.13 | 3.75 / 3.12 / 3.04 | 4.60 / 3.75 / 3.77 |

| Measure (`cold_start`, `lookup`, `flood`) | Baseline | `215d74a` |
|---|---|---|
| Month-end without a warm-up (s) | 11.9 / 14.6 / 11.8 | 7.9 / 8.0 / 8.8 |
| CSV load (million rows/s) | 3.71 / 3.81 / 3.94 | 4.10 / 4.15 / 3.90 |
| Parquet load (million rows/s) | 2.47 / 1.94 / 2.36 | 2.40 / 2.65 / 2.47 |
| Median lookup (ms) | 4.7 / 3.6 / 3.5 | 4.3 / 3.9 / 3.4 |
| Other teams' p99 with a flood over without | 2.8 / 3.4 / 3.3 | 5.2 / 6.2 / 4.4 |

By `215d74a` the cold run had improved and isolation from a flood had become worse. The warm month-end time was within
the baseline's range, so it shows no gain.

## Warm-up

Every system ran the same 6,000 queries with other literals. The reference figures that were supplied with the requirements
(Trino 144 / 134 / 132 s, DuckDB 15.6 / 14.9 / 14.9 s) followed at least 9,000. Ours is shorter to save machine time, and
for the same reason Trino warmed up on all 32 cores, with its pools sized for 16. Both peers were faster here than in the
reference figures. Neither Trino nor Gangway had stopped improving by the third run. The three runs repeat one trace, so
Trino could reuse generated code and Gangway its plans.

## An earlier measurement

`56a896b`, an earlier candidate for the tag that failed one test, was measured with the reference generator and replay
client, on another guest (EPYC family 25), with seed 270108 and a warm-up of 9,000 queries. DuckDB's warm-up was in a
separate process. Gangway and Trino were restarted and warmed up again before the third round. All answers were right.

| System | Time to finish (s) | p99 (s) |
|---|---|---|
| `56a896b` | 10.4 / 9.9 / 10.3 | 7.7 / 7.2 / 7.6 |
| DuckDB | 16.4 / 15.1 / 13.7 | 8.2 / 7.5 / 6.7 |
| Trino | 165 / 154 / 155 | 143 / 133 / 133 |

One cold run took 13.7 s, after a load at 3.4 million rows/s. By mistake, all clients used one coordinator, because that
client keeps only the last of several `--url` options.

The ratios here are 15x and 1.5x, against the baseline's 23x and 2.7x above. The commit, coordinator count, machine,
generator and client all differ, and their effects were not separated.

## A later measurement

`9e306d1` ran on a third guest (EPYC family 25), where the baseline and DuckDB were both slower than in the first table.
Trino did not run. All answers were right.

| Harness | System | Time to finish (s) | p99 (s) |
|---|---|---|---|
| `bin/benchmark`, seed 90417 | `9e306d1` | 6.11 / 5.59 / 5.67 | 4.15 / 3.54 / 3.67 |
| | Baseline | 7.69 / 7.23 / 6.39 | 5.34 / 4.69 / 4.17 |
| | DuckDB | 16.9 / 17.9 / 17.0 | 8.19 / 8.55 / 8.28 |
| The reference, seed 270108, two coordinators | `9e306d1` | 5.16 / 6.31 / 5.68 | 3.35 / 4.12 / 3.69 |
| | DuckDB, a new process for each run | 15.3 / 15.6 / 15.8 | 7.34 / 7.61 / 7.54 |

We suspected that our port of the generator and client favoured Gangway. It explains little: the ratio to DuckDB is 3.0x
with ours and 2.7x with the reference harness. Other teams' p99 during a flood was 2.2 / 2.1 / 2.1 times that without it; see
[flood fairness](flood-fairness.md).
