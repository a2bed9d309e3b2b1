# WQ3: Errors from rows that the query excludes (partly open)

## Found by

The independent test of query answers. 0.4.0 has all four.

## Symptom

1. A cast above `EXCEPT` fails for a row that `EXCEPT` removes.
2. The condition of a `CASE` around a subquery fails for a row that a join removes.
3. So does a computed outer column of a correlated subquery.
4. Under `CASE`, an `ON` condition divides by a count that is 0 only because its guard is false.

## Cause

1. `FilterPushdown` moves the condition below the aggregate that implements `EXCEPT`.
2. The domain omitted the join.
3. The same.
4. `SubqueryGuards` guards no `ON` condition.

## Fix

[KQ12](KQ12-errors-in-unmatched-rows.md) fixed 2 and 3. No fix was built for 1 and 4. The planner cannot tell the aggregate of
`EXCEPT` from a `GROUP BY`, and a guard in `ON` would hide join keys, as in VD6.

## Test

`subquery_failures.slt` has 2 and 3. In `SqlDifferenceTest`, `conditionSkipsTheRowsThatExceptRemoves` and
`guardDoesNotFailAJoinCondition` are expected to fail.

## Cost

That of KQ12.
