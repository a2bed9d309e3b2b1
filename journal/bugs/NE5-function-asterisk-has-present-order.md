# NE5: the asterisk of a function has the present column order in a snapshot (open)

## Found by

The independent test of the fixes of past reads.

## Symptom

After `debit` was replaced by a copy, a `RETURNS TABLE` function with `SELECT *` returns a snapshot's `debit` and `credit` swapped.

## Cause

The body is analyzed at each call, and its asterisk has the present columns. They match the result columns by position.

## Fix

None.

## Options that failed

Rejected on paper: the past order breaks each function that was created after the change, in the same way. A fix must know which order the function was written for.

## Test

`PastDefinitionTest.keepsTheColumnOrderOfAFunctionsAsterisk` is expected to fail.

## Cost

None.
