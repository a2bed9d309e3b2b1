# PA6: the upgrade refused functions whose table had never changed

## Found by

The independent test of the fix of [MD2](MD2-functions-skip-the-binding.md).

## Symptom

After the upgrade from 0.6.0, a `TABLE` function with a computed column, such as `round(sum(amount))` or `*, pieces * 2`, got 55000.

## Cause

0.6.0 stored `SETOF table` as `TABLE (...)`. `StoredFunctions.requireUnchangedColumns` took equal names and a wider type as proof of a conversion, and a declared name at another
position as proof of a move, in any select list.

## Fix

A select list that computes a column is refused only if the column's id shows a drop or a conversion in its table.

## Options that failed

On paper: requiring that id for every list. dbt recreates tables, whose ids then equal their indexes, so an old `SETOF table` function would round or swap values again.

## Test

`StoredSqlIdentityTest.functionOfClusterVersion1ComputesColumnsOfAnUnchangedTable`.

## Cost

A function of 0.6.0 still gets a false 55000 where its catalog equals that of a stale `SETOF table` function: it only lists columns and rounds one, only has asterisks and permutes their names,
or rounds a column of a table that had dropped or converted one before. `CREATE OR REPLACE` ends it.
