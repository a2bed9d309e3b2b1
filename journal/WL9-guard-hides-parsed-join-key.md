# WL9: Under CASE, a join key that parses text needs a nested loop (open)

## Found by

An independent test saw it once; a repetition confirmed it.

## Symptom

Under `CASE`, an uncorrelated subquery that joins by `WHERE a.id = b.code::int` has no hash key. With `JOIN ... ON` it has one.

## Cause

The guard that keeps the cast from failing in a branch that no row takes hides the equality.

## Fix

None was attempted beyond those of VD6. Without the guard, a query that 0.4.0 answers could fail with 22P02.

## Test

`JoinRewriteTest.keepsAParsedHashKeyOfAConditionalSubquery` is expected to fail.

## Cost

None.
