# WQ4: Subqueries as constant arguments, and two number templates (partly open)

## Found by

The independent test of query answers. 0.4.0 has them too.

## Symptom

A subquery as a percentile's fraction gives 42803, and as a frame offset 42P10. `to_char(-1.5, 'FM990V99S')` is `150-` instead of
`-150`, and `to_number(' 1,234,567.89', 'FM9,999,999.90')` keeps the fraction that PostgreSQL drops.

## Cause

The result of a subquery is a column, which those arguments must not use. The templates were not traced.

## Fix

A fraction may use an uncorrelated subquery, which is constant in every group. The first fix missed `EXISTS` and `IN`, which,
like a correlated subquery, gave 42803 for a column "null". A correlated one is now refused with 0A000.

No fix was attempted for the rest: a
frame offset is a constant of the plan, and matching PostgreSQL's `to_number` here would drop the cents of an amount.

## Test

`SqlDifferenceTest.acceptsASubqueryAsAFraction` failed without the fix, and `subquery_grouping_keys.slt` checks the values.
`acceptsExistsAndInAsPartsOfAFraction` and `refusesACorrelatedSubqueryAsAFraction` cover the other subqueries.
Two tests of `SqlDifferenceTest` are expected to fail.

## Cost

None.
