# WQ4: Subqueries as constant arguments, and two number templates

## Found by

The independent test of query answers. 0.4.0 has them too.

## Symptom

A subquery as a percentile's fraction gives 42803, and as a frame offset 42P10. `to_char(-1.5, 'FM990V99S')` is `150-` instead of
`-150`, and `to_number(' 1,234,567.89', 'FM9,999,999.90')` keeps the fraction that PostgreSQL drops.

## Cause

The result of a subquery is a column, which those arguments must not use. PostgreSQL's templates have rules that its
manual omits: a shifted value's `S` always leads, a `0` after `V` does not shift, and `to_number` ignores the template's
separators with `FM`. The leading space was irrelevant.

## Fix

A fraction may use an uncorrelated subquery, which is constant in every group. The first fix missed `EXISTS` and `IN`, which,
like a correlated subquery, gave 42803 for a column "null". A correlated one is now refused with 0A000.

A frame offset is a constant of the plan, so a subquery there is a missing feature, and is refused with 0A000.

The templates follow those rules. Of 508 combinations of a value and a template, 153 differed from PostgreSQL 18, and none does now.

## Test

`SqlDifferenceTest.acceptsASubqueryAsAFraction` failed without the fix, and `subquery_grouping_keys.slt` checks the values.
`acceptsExistsAndInAsPartsOfAFraction` and `refusesACorrelatedSubqueryAsAFraction` cover the other subqueries.
`refusesASubqueryAsAFrameOffset` and `matchesPostgresForFillModeTemplates` cover the rest.

## Cost

Results change: `to_number('1,234.56', 'FM9,999.99')` is 1234.5 instead of 1234.56, and `to_char(1.5, 'FM99V00')` is `02`
instead of `150`.
