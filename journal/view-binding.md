# Bind views when they are created, and hide the rows that they filter

## Problem and evidence

0.2.0 stored a view or default as text and analyzed it for each reader. `WHERE ts < '2024-02-01'` gave 2 rows in UTC and
1 in Tokyo. `DROP COLUMN` compared only the view's result columns before and after, so it could drop a column that a
subquery read, whose name then resolved to the outer table. A reader's `note::int = 7` was pushed below the view's
anti join, and its error quoted a hidden row.

## Options

These were compared by reasoning; only the chosen ones were built.

| Stored form | For | Against |
|---|---|---|
| The analyzed tree, as in PostgreSQL | Binds everything | Every node and function signature becomes a stored format, and 0.2.0's views still need the text path |
| Text printed from the tree | No new format | Needs a printer for all of SQL, and the tree has already lost its subqueries to joins |
| **The user's text, with literals replaced and a table of original names** | 0.2.0's records and backups open unchanged | `pg_get_viewdef` must derive a text with the current names |

| Barrier | For | Against |
|---|---|---|
| Only with `security_barrier`, as in PostgreSQL | No plan changes | Leaks by default |
| Only if the reader lacks privileges on the tables | Free for the owner | Cached plans are shared between teams, and a view's errors would depend on the reader |
| One above every view | Simple | A view's joins are never ordered with the reader's. A safe comparison passes it and then becomes the view's own `note::int`. |
| **Above each group of filters and joins, removed where it holds nothing back** | A query without a fallible condition keeps its plan, which a test checks | A fallible condition fixes the view's place in the join order |

## Decision

The options in bold. For the shown definition only table references are replaced, by
`(SELECT new AS old ... FROM new_table) old_table`. Replacing each column reference reads better, but a new name can
capture another reference. One case stays inexact: a view that reads a table both through `*` and as a whole row, after a
column was added. Its rows are right, but its shown text has the extra column.

A view that is created while another transaction drops its column is not stopped, because the managers do not know which
columns it reads. It then fails with 42703 instead of reading another column. Views from 0.2.0 keep their unbound
literals: the creator's time zone was never recorded.

## What the random test found

`RandomDefinitionTest` runs 24 steps per seed. After the fixes above, 49 of its first 200 seeds still failed:

- A view over a view with a `timestamptz` literal gave an internal error. The inner literal's position was applied to the
  outer text.
- `character(4)` beside `NULL` kept its length, so `CREATE TABLE AS` made a column that refused longer values.
- Renaming a column or relation to its own name succeeded.
- The subquery in a shown definition changed the result of `row_to_json(t)`. Such a reference now gets column aliases.

At 2,000 seeds, 11 more failed. A `character(4)` default was cut to one character after a type change; `nullif` of
`character` and `text`, and `greatest` with `NULL`, had the wrong type; and `JOIN USING` showed the left column's scale
where PostgreSQL shows the right one's. Four failures were the oracle's: PostgreSQL takes a new table's type modifiers
from the optimized plan, and parses a prepared statement again after another session's DDL.

## Wrong guesses

PostgreSQL runs the drops of an `ALTER TABLE` before its type changes, so `USING` seemed unable to read a dropped
column. It can: the expression is bound first. Drops and type changes are now planned together.

PostgreSQL refuses some type changes of a `character(n)` column with `DEFAULT NULL`. That was not copied, and the
generator avoids it.
