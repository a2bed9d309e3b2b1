# VI2: A group key with a subquery was not recognized under CASE or in parentheses (partly open)

## Found by

The independent test of the fix of WQ2. 0.4.0 has it too.

## Symptom

The repeated key was computed again from a column that the grouping set had made NULL, or the query failed with 42803.

## Cause

Under `CASE`, a subquery's select list is inlined into the outer expression. Redundant parentheses around a subquery with
`ORDER BY` added a second `Sort`. Both changed the signature that `SubqueryEquivalence` compares.

## Fix

`SubqueryEquivalence` maps an inlined select list back to its subquery, and `SubqueryAnalyzer` skips the parentheses.

Still open: under `CASE`, a key whose subquery contains another one with a computed select list. That list is inlined inside
the key's own tree. No fix was built, because not inlining it would remove its protection from errors.

## Test

`subquery_nested_grouping_keys.slt`, which also runs on PostgreSQL. Its four queries fail without the fix.
`SqlDifferenceTest.recognizesAKeyWithANestedSubqueryUnderCase` is expected to fail.

## Cost

None.
