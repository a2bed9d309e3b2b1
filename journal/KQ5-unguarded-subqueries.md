# KQ5 (also KC27): CASE does not guard every subquery (partly open)

## Found by

The review of SQL for 0.3.0, by reading.

## Symptom

A subquery in a branch of `CASE` or `coalesce` that no row takes, or under a `FILTER`, could fail its query. That remains so
for an uncorrelated subquery that is recursive or not deterministic, and inside a shared `WITH` item that it reads.

## Cause

A subquery becomes a join, which runs whether or not a row needs it. `SubqueryGuards` skipped volatile conditions, and in an
uncorrelated subquery guarded only divisions and casts from text.

## Fix

A volatile condition is computed once for each row and shared with the guard. In an uncorrelated subquery, every projection,
filter and aggregate argument that can reject a row is guarded. That caused regressions, and
[VD6](VD6-guards-make-subqueries-quadratic.md) narrowed it.

The rest is open, and no fix was built. A guard makes the subquery correlated, which would evaluate a nondeterministic one
for each value of the guard, and a shared item has other readers. It needs a join that starts its input only on demand.

## Test

`subquery_failures.slt`, which also runs on PostgreSQL; seven of its queries failed without the fix.
`SqlDifferenceTest.branchThatNoRowTakesDoesNotRunItsRecursion` is expected to fail.

## Cost

More subqueries in a `CASE` are correlated with their guard, which adds a pass over the outer rows. Not measured.
