# Keep every DISTINCT set within the CPU cache

## Problem and evidence

0.3.0 [partitioned only large sets of strings](distinct-aggregates.md). Sparse integers were numbered in one table, at 40 ns per row, and
their pairs sorted. With millions of groups a partial step emitted more rows than it read. Of 68 statements written to vary
keys, types and group counts, the slowest against DuckDB were `count(DISTINCT (a, b))` at 7.1 times its CPU time, percentiles of numerics at 3.6, and
`string_agg(DISTINCT)` at 3.1. [The roofline entry](operator-roofline.md) has the method.

## Options

| Change | Statement | Before | After | Compared builds |
|---|---|---|---|---|
| Logs by hash for all sparse pairs, instead of sorting | Two sets in 400 groups | 1,105 | 509 | 0.3.0, 73be4686 |
| An input row becomes one state row with its value | 3 million groups | 1,054 | 570 | 0.3.0, 73be4686 |
| The copies for grouping sets share one lookup | `ROLLUP` of two text sets | 1,595 | 897 | 0.3.0, 73be4686 |
| A `varchar` sort key equals its text argument | `string_agg(DISTINCT)` | 1,226 | 105 | 0.3.0, aa90cd49 |
| A partial set is emptied if only adjacent rows repeat | One set of 3 million | 613 | 373 | 0.3.0, d9f86ab9 |
| Quickselect for numerics, and no fractions in the exchange | Two percentiles | 1,132 | 281 | 0.3.0, d9f86ab9 |
| String logs staged in the cache, with a shorter header | `network_activity` | 653 | 655 | 76f5644a and its parent |
| Unique values are recognized after 8,000 rows | `network_activity` | 369 | 350 | 7bdbb43c and its parent |
| A row is counted by its fields, and not as an array of text | `count(DISTINCT (a, b))` | 5,267 | 453 | Sequential |
| Values are exchanged before they are copied for the sets | `CUBE` of three keys | 2,823 | 962 | Sequential |

## Decision

All of them. The staged logs gained up to 30% in a microbenchmark and nothing in the query; they stay because a record is four bytes shorter.

Several sets under `CUBE` failed with SQLSTATE 53200 on workers with 32 MB. The tables took all spillable memory, and each driver then needed about 2.5 MiB of
buffers to flush them. Reserving those in advance (336b1df7) fixed it, but added up over hundreds of tasks and made the full close spill: spill files took 2.8% of
the workers' time instead of 0.4%. A table now only checks that the memory is free.

Not built: keeping strings in arrival order and partitioning only their hashes. Verifying a duplicate then takes six cache misses, so by
an estimate it moves more memory than the logs from about 4% duplicates on.

## What remains

A `ROLLUP` whose finest set has millions of groups aggregates that set twice, and percentiles of unique values under `ROLLUP` are copied for each set.
They take 1.6 and 1.8 times DuckDB's CPU time.
