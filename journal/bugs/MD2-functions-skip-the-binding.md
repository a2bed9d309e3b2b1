# MD2, MR1, MD3, MR3, MD7, MR7, MR2, MR4, MR8: functions skipped the binding of stored SQL

## Found by

The independent tests of definitions (MD) and of SQL results (MR).

## Symptom

`SETOF table` kept the columns of its creation, and rounded or swapped values (MD2, MR1). The time literals of a `RETURN` body followed the caller (MD3, MR3), and
another team's later overload changed what it called. A time default or a `regclass` literal gave a false 55000 (MD7, MR7). `SET search_path` did not reach callees (MR2).
Under `LATERAL`, a volatile function that ignored its argument ran once (MR4). `alias.*` confused scalars and rows (MR8).

## Cause

`CREATE FUNCTION` stored its texts as written, with no dependencies. The analyzer kept one search path for the statement, and inlining removed an unread argument.

## Fix

`FunctionBinder` sends defaults and `RETURN` bodies through `StoredTexts`, and gives the function a view's dependencies, also on its result table.
`AnalysisContext.pathSetting` carries the setting into callees, views and `current_schema()`. A volatile body reads each varying argument in a true condition.
`pg_dump` now gets the `RETURN` body, `SETOF table` and their dependencies, so that a dump keeps the binding. Sequence names in views and functions get their schema.
The search for dependency cycles now passes through materialized views, since nothing in a cycle can be dropped.

Release 0.6.0 did not record what its functions meant. As for old views, a `RETURN` body with an ambiguous time literal gets 55000. So does a `TABLE` function whose
listed columns have moved or would be rounded. The calls of an old `RETURN` body are bound just before one of their names gets another overload.

An old function whose table lost its last column and gained another looks like `TABLE (...)` with a deliberately different name. Column ids tell them apart: only a drop leaves a column
below its id. Such a function gets 55000 too, also with a set operation, and so does a computed column if the table with the declared names now has more precision. That first refused functions of unchanged tables ([PA6](PA6-upgrade-refuses-unchanged-functions.md)). The cost is a false 55000
for an old `TABLE` function that renames some columns of `*`, on a table that has dropped a column. The tests are `StoredSqlIdentityTest.functionOfClusterVersion1*`.

## Options that failed

Preferring the older overload at each call: ids do not order creations across coordinators or restores. A condition above a set-returning body only made the verifier refuse
the plan, so it is also put in the body's own block.

## Test

`function_binding.slt`, which also runs on PostgreSQL, `StoredSqlIdentityTest.laterOverloadDoesNotOpenTheFilterOfAView` and `OldDefinitionTest`.

## Cost

`FunctionHeader.binding` needs cluster version 2. As in PostgreSQL, a new `RETURN` body or `SETOF table` prevents `DROP TABLE` without `CASCADE`.
