# Give ordinary warehouse SQL a linear plan

## Problem and evidence

Row-valued `IN` and `NOT IN`, `EXISTS` with an inequality, and long lists of scalar subqueries were known to be superlinear. To
find more, 32 further queries were written over the tables of the full close, in forms that no benchmark has, and compared with
DuckDB on one thread, answers included.

All times are worker CPU milliseconds from `gangway.tickets`, on `full_close.py` at scale 1 with 4 workers on 4 cores. The
machine was shared, with a load average between 12 and 90 on 32 cores. Repeated measurements of one build differed by up to 40%,
so only factors mean anything, except where a row says that the variants alternated.

## Options

| Form | Change | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| `valid_from = (SELECT max(valid_from) ... <= issue_date)` | `IS NOT DISTINCT FROM` becomes `=` without NULLs; `max` has no more values than its argument | Over 4 s elapsed | 669 | 1,058 |
| `ON a.x = b.x OR (a.y = b.y AND ...)` | One copy of each row per disjunct | Nested loop, not timed | 60 | Stopped after 5 s |
| Left join with a grouped table, selective only through a dimension | The semi join below the aggregation follows that dimension | 668 | 81 | 815 |
| Two scalar subqueries over the same rows | One aggregation | 1,343 | 568 | 1,027 |
| `EXISTS` in a select list, for few rows | A semi join restricts the build side | Not timed | 30 | 39 |
| `WITH parameters AS (SELECT date ...)` | The row is inlined | 34 | 5 | 7 |
| `date >= (SELECT max(...) - 7 ...)` | An inequality gives a runtime range | 27 | 11 | 2 |
| `(a, b) NOT IN (SELECT ...)`, 1.1 million outer rows | A hash anti join, and nested loops only for rows with a NULL | Quadratic | 60 | 162 |
| `(a, b) IN (...)`, 900 pairs | A semi join, and a list per column | Linear in the pairs | 45 | 36 |
| `EXISTS (... a.id <> b.id)` on a skewed key | Pairs are tested in growing rounds, and flagged build rows are skipped | Quadratic | 36 | 2,959 |
| 1,600 scalar subqueries, elapsed with planning; 160 take 0.3 s | A balanced tree of joins | 6.7 s | 2.5 s | |

Equalities now use the frequent values of the statistics. `charge_type = 'linehaul'` had been estimated at a sixth of the rows
and has 40%, so `unbilled_consignments` built its larger side.

## Decision

Each rewrite is its own pass over the logical tree, and uses no statistics, so that cached plans stay valid.

`EXISTS` with one inequality could instead compare with each key's least and greatest value. That is linear even without any
match, but aggregates the whole inner table, so the engine's early exit was preferred.

## What was still slow

The first two were later fixed: see [join-cliffs.md](join-cliffs.md).

An as-of lookup (`ORDER BY date DESC LIMIT 1` under an inequality) ranks every earlier row of each distinct outer value. An outer
or semi join on a disjunction is a nested loop. A join of 3 million periods with 12 dates took 621 against DuckDB's 356, and a
self-join on a unique text column 226 to 320 against 212.

## Check against TPC-H and TPC-DS

At scale 1 on 2 workers, 68f7d86 answers all 125 statements correctly. For 106 of them, the least worker CPU time of three runs
was compared with 0.2.0's: the geometric mean of the ratios was 0.67, and six were over 20% slower, each by at most 3 ms.
The versions did not alternate, and 0.2.0 ran under a higher load. A
measurement of 0370686 under a load like 0.2.0's gave 0.83, with fifteen statements over the limit.
