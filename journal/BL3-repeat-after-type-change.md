# BL3: an exact repeat got 23505 if its original had changed the type of a parameter's column

## Found by

A lead of the test of the fix of [UH5](UH5-repeat-with-inferred-parameters.md).

## Symptom

A transaction inserted an untyped parameter into a `text` column, and converted that to `date`. Its repeat was refused as another transaction.

## Cause

The repeat took its original's parameter types only if its own analysis failed. Here it succeeded, and inferred a date.

## Fix

In a transaction that already has its id, a repeat's write takes the recorded types. A statement that is prepared while the id is pending does not, because
the lookup would use the id up. If another session has changed the type since, that repeat gets 23505 and changes nothing.

Two related leads are no bugs. `ANALYZE` of a view uses up an id, as `DROP TABLE IF EXISTS` of a missing table does: if that depended on the effect, a
retry could give the id to another statement than its original did. The manual's "statements that change nothing" misdescribed this. And the repeat of a
commit of 0.2.0 gets 23505, as the changelog says, because that release recorded no digest.

## Test

`RequestIdTest.repeatKeepsTheParameterTypeOfAColumnThatItsOriginalChanged` failed without the fix. A first version with `numeric` did not.

## Cost

None. The lookup of the id moves from the execution of the first such write to its preparation.
