# Remove the plans that cost 10 to 100 times too much

## Problem and evidence

Unseen closes lose through a few bad plans. To find them, a throw-away retail warehouse was generated: 14 tables and 19.5 million rows
in arrival order, with text and composite keys, skew, NULLs and tables that are not co-located. 53 queries were written as analysts and
dbt write them, and 37 more once the first set was fast. The answers equal DuckDB's, except for two that DuckDB did not finish in 12 s.

Times are worker CPU milliseconds from `gangway.tickets`, the least of up to four runs, on 8 cores with 4 workers. DuckDB had one thread.
The versions did not alternate, and the machine's speed varied by up to 1.8 times between minutes, so only large factors mean anything.

## Options

The geometric mean of the ratio to DuckDB over the first set was 0.767 in 0.3.0, 0.409 with the first rewrites and
[key transfer](key-transfer.md), 0.361 with the new [index](join-hash-index.md), and 0.293 at 3758bbc8. The work was tuned on that set.
Each row names the change that altered the query's plan.

| Form | Change | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| `EXISTS (… a = x OR b = y)` | One hash join for each disjunct | 8,946 | 14 | 1,120 |
| `LEFT JOIN … ON a = x OR b = y` | The union of an inner and an anti join | 8,712 | 48 | 682 |
| `a = b OR (a IS NULL AND b IS NULL)` | `IS NOT DISTINCT FROM`, which is a hash key | 2,475, on a loaded machine | 58 | |
| `NOT EXISTS (… (day, id) > (o.day, o.id))` | The implied bound on `day` | Over 8 s elapsed | 79 | Over 12 s |
| As-of lookup of a cost | A join with periods made by `lag` | 612 | 239 | |
| `NOT IN` on nullable columns | Anti joins, which can be partitioned | 239 | 21 | |
| `EXCEPT` | An anti join | 550 | 65 | |
| Top rows, then left joins | The limit applies before the joins too | 940 | 44 | |
| A `WITH` item of joins, used several times | Shared by cost | 356 | 143 | |
| Joins on a Zipf-distributed key, two queries | Estimates use the skew | 896; 1,168 | 520; 398 | |
| A constant on one side of a computed key | Copied to the other side | 89 | 30 | |

## Decision

A third set of 27 queries was written afterwards and run once, at 1a216f6a: the geometric mean was 0.36, and the worst ratio 1.6. DuckDB
did not finish one of them, which counts as 12 s.

All changes are kept. `DistributedAnswerTest` generates these forms. Its DuckDB now runs without the optimizer, which returned wrong rows for
`EXISTS` with `<>` on a NULL.

Still slow, against DuckDB on one thread:

| Form | Gangway | DuckDB | Cause |
| --- | --- | --- | --- |
| `OR` across two tables in `WHERE` | 577 to 1,024 | 560 | Neither scan is restricted |
| `abs(a - b) < c` without an equality | 1,086 to 2,050 | 703 | Nested loop |
| Reconciliation of bank lines; anti join of two whole tables | 141; 897 | 52; 389 | Both sides are shuffled by a text key |

A running total written as a self-join is quadratic, and a full join on `OR` is a nested loop.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| Periods always make an as-of lookup faster. | Exchange rates went from 70 to 102 until the search became an array. A customer's previous order went from 539 to 2,126, because an open bound on the probe side disabled the range index; it now takes 595. |
| A partial aggregation below a join pays from a reduction of 1.5. | No query gained, and one plan got worse. The limit is 3 again. |

## Check against TPC-H, TPC-DS and the feature statements

At scale 1, acc8c9c2 answers all 125 statements correctly. It ran beside 0.2.0 on 8 cores, one statement at a time and alternating. Each of
three rounds after three warm-up rounds took the least elapsed time of three runs. The table has geometric means in milliseconds.

| Build | Suite | 0.2.0 | This build | Over 20% slower |
| --- | --- | --- | --- | --- |
| acc8c9c2, default options | H | 35.5, 27.5, 27.4 | 27.0, 23.8, 23.0 | None |
| | DS | 21.0, 23.7, 26.2 | 17.9, 20.7, 23.5 | q41 (8.8 to 11.1), q83 (11.9 to 14.7), q99 (13.1 to 15.8) |
| Shortly before 1a216f6a, without the nodes' own warm-up | H | 25.1, 24.0, 24.8 | 27.2, 26.6, 26.4 | 6 |
| | DS | 19.6, 20.4, 21.0 | 17.9, 18.6, 18.9 | 7 |

The limit of 20% is therefore missed. Only the newer cluster was freshly loaded, and the difference between the two comparisons is not
explained. q41 has the same plan in both versions; its profile shows more time for decoding and compiling its long predicate.

Of the 20 feature statements with joins, subqueries or set operations, at 2 million rows, 13 are faster than DuckDB on all cores. The other
seven take 1.2 to 2.1 times as long. In four of them each of the four workers indexes the same broadcast text keys, on one driver.
