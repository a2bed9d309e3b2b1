# DP3: a cast to an interval with fields loses the column name (open)

## Found by

A comparison of generated queries with PostgreSQL 18. 0.4.0 has it too.

## Symptom

The result column of `delay::interval(0)` or `delay::interval day` is named `interval` instead of `delay`. `ORDER BY delay` therefore sorts by the
value before the cast, and an outer query gets 42703 for `delay`.

## Cause

`ColumnNames.findName` has no case for `QualifiedInterval`.

## Fix

Adding the case was rejected unbuilt: a stored view is analyzed again for each read, and one that uses the name `interval` would become invalid.

## Test

`SqlDifferenceTest.castToAQualifiedIntervalKeepsTheColumnName` is expected to fail.

## Cost

None.
