# Time every SQL feature on an unfamiliar schema, and close the worst gaps

## Problem and evidence

All tuning had used month-end and TPC-H, which have integer keys and short dictionary strings. `bin/benchmark features`
runs 81 statements over web analytics tables instead. The first run had 4 million rows on 4 cores of a busy shared
machine. Cells are the CPU seconds of all nodes, best of three, except that statements over 4 s and writes ran once.

| Feature | `d0da908` | DuckDB | Cause |
|---|---|---|---|
| `band_join` | 41 at its 20 s timeout | 8.0 | Every pair was tested, with two boxed interval additions |
| `sort_by_several_keys` | 36 at its 20 s timeout | 11.6 | One driver concatenated the whole input, and compared strings one by one after 56 equal bytes |
| `update` | 1.5 | 0.03 | Whole rows are written again, to three replicas |
| `latest_rows` | 0.49 | 0.02 | In a log, every batch passes the threshold of a descending top-N |
| `json_field` | 21 | 0.96 | JSON tokens were matched by regular expressions |
| `regex_match` | 21 | 1.2 | RE2/J, which was being replaced for its capture rules anyway |
| `numeric_division` | 2.2 | 0.15 | Exact quotients of 16 or more digits, where DuckDB divides doubles |
| `shared_with_item` | 2.7 | 0.26 | The item runs three times, and groups by a UUID |
| `casts`, `unnest`, `mathematics` | 4.2, 1.9, 1.1 | 0.48, 0.23, 0.16 | Boxed arguments and results |
| `several_distinct_aggregates` | 7.8 | 1.3 | Three copies of each row were shuffled and sorted |

## Each change's gain

`d0da908` and `7138459` ran alternately on 16 cores of an idle 32-core AMD EPYC guest, with
`--feature-rows 1000000 --feature-clients jdbc --seed 4711`. Cells are milliseconds for the fourth execution in each of
three new clusters, so compilation is not finished. The [operator benchmark](spill-scaling.md) ran on other cores. Each
feature is listed under the change that was made for it, but `7138459` also has other work on scans, joins and exchanges.

| Change | Feature | Before | After |
|---|---|---|---|
| Range index, with bounds computed once per row (`84544b8`) | `band_join` | 3,306 / 2,498 / 2,492 | 21 / 36 / 31 |
| | `range_join` | 269 / 275 / 274 | 31 / 35 / 49 |
| The scan takes a top-N's bound, and reads backwards (`84544b8`) | `latest_rows` | 77 / 102 / 69 | 16 / 15 / 16 |
| A JSON scanner on bytes (`f199ba6`) | `json_field` | 615 / 638 / 756 | 78 / 79 / 85 |
| Functions on UTF-8 bytes and primitives (`f199ba6`) | `casts` | 263 / 252 / 437 | 59 / 68 / 75 |
| | `split_part` | 95 / 95 / 115 | 38 / 41 / 44 |
| | `mathematics` | 63 / 65 / 110 | 31 / 35 / 40 |
| | `text_transforms` | 240 / 200 / 287 | 118 / 147 / 199 |
| | `concatenation` | 138 / 128 / 157 | 83 / 84 / 87 |
| One lookup of a set-returning function per operator (`f199ba6`) | `unnest` | 53 / 50 / 64 | 49 / 40 / 47 |
| `greatest` and `extract(hour …)` on longs (`488f295`) | `conditionals` | 44 / 43 / 67 | 34 / 36 / 41 |
| | `date_trunc` | 40 / 40 / 60 | 26 / 24 / 26 |
| Sorted runs of 16 MiB; strings skip their common prefix (`0910be2`) | `sort_by_several_keys` | 3,275 / 3,947 / 3,205 | 457 / 427 / 513 |
| | `sort_by_text` | 453 / 409 / 423 | 395 / 366 / 412 |
| | `lag` (no gain) | 109 / 112 / 106 | 120 / 111 / 104 |
| | `sort_by_double` (**slower**) | 68 / 62 / 64 | 84 / 103 / 85 |
| Percentiles by quickselect (`0910be2`) | `median` | 113 / 106 / 157 | 49 / 41 / 51 |
| | `grouped_percentiles` | 75 / 83 / 99 | 68 / 53 / 67 |
| One scan for each distinct argument (`0910be2`) | `several_distinct_aggregates` | 160 / 160 / 179 | 117 / 125 / 135 |
| Exact variance in 64-bit sums (`0910be2`) | `statistics` | 73 / 70 / 62 | 41 / 40 / 42 |
| A quotient's scale from longs (`f199ba6`) | `numeric_division` (**slower**) | 109 / 119 / 138 | 148 / 217 / 232 |

Runs make a narrow sort that fits in memory pay for a merge. They stay, because they remove the collapse on wide rows and
the second copy of the input. The division's loss is unexplained. Its compiled kernel went from 111 and 120 ns per row to
90 and 73, so slower compilation is the suspect, but a test of that on the shared machine was too noisy to decide.

## What remained

- Text and UUID keys cost 3 to 5 times DuckDB's CPU time in the first run. A UUID is 36 bytes of text, and is hashed for
  the shuffle and again for the table.
- A `WITH` item runs once per reference, uncorrelated `NOT IN` broadcasts its subquery, and one driver merges a full sort.
- The first large query after a start took 6.5 to 9 s on 4 cores, against 0.85 s warm. Four workers compile the same code.

## What the slow statements had in common

In 0.3.0, 22 or more of the statements took over twice DuckDB's time at 2 million rows, and at most 8 may. Many were fast once warm, for two reasons:

- **Late compilation.** A kernel is called once per batch, and C2 waited for 600 calls. A worker makes about 250 in one statement, so the first executions ran
  in profiling code. That is the likely cause of the division's loss above. The threshold is now 20 calls for a method with long loops.
- **Half of the cores.** The planner counted 1 ns for every scalar operation, so a lone query of text functions got one thread per worker. It now estimates each kind of kernel.

These are single invocations of `bin/benchmark features --systems gangway,duckdb` through JDBC, on an 8-core AMD EPYC (family 26) guest.
Only the first change was measured alone; the later rows include other work on joins, aggregation and start-up.

| Build | Over twice | `numeric_division`, ms |
|---|---|---|
| 0.3.0 | 26 | 164 / 178 / 218 |
| 0.3.0 with the lower thresholds | 20 | 77 / 80 / 29 |
| About 9b3f0e70: the estimates, and the first [faster kernels](finance-expressions.md) | 10 | 30 / 22 / 20 |
| 8ad6f913: the other kernels | 10 | 14 / 17 / 19 |
| 3a3c61e2: dates written by words, `power(x, 2)`, and an estimate for a top-N by text | 7 | 17 / 21 / 22 |

In three alternating invocations, 3a3c61e2 had 7, 6 and 3, and 0.3.0 had 27, 32 and 30. At acc8c9c2, seeds 90511 to 90513 gave 3, 3 and 6, and another guest gave 7.
No answer was wrong. `features.tsv` keeps the run with 6.

**The count is noisy, and its margin is small.** The host's load moved DuckDB's geometric mean between 49 and 102 ms, and about ten statements lie near a ratio of 2.
One build gave 5 and then 1. The only invocation in which DuckDB ran at full speed throughout was that of 8ad6f913.

What is left at or near twice has four causes. Writes are replicated and synced. `COPY TO` formats on one thread of the coordinator. Joins on text or UUID keys build the same
broadcast table on every worker. And `numeric_arithmetic` and `latest_rows` are mostly a statement's fixed cost, which is also why
Gangway takes 2.2 to 2.3 times DuckDB's time at 10,000 rows.

## Wrong guesses

- "Prefetching a hash table's strings hides their cache misses." A text self-join took 325 to 372 ns per row with two
  extra prefetch loops, and 288 to 336 without. It was not committed.
- "Boxing the arguments is what makes other functions slow." Reading them in place (`c416b16`) left `timestamp + interval`
  at 18 ns per row. It stays because it removed a class.
- "Windows and ordered aggregates will be among the worst." Ranks and frames were within 1.3 times DuckDB's CPU time, and
  ordered `string_agg` and `array_agg` were 4 and 8 times as fast.
