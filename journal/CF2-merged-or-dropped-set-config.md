# CF2: set_config is skipped under EXISTS, and equal calls run once (open)

## Found by

The independent test of the fix of [AC1](AC1-unused-call-is-dropped.md). 0.4.0 has it too.

## Symptom

`EXISTS (SELECT 1 FROM set_config(…))` sets nothing. Of three calls for one setting, the third is skipped if it equals the first.

## Cause

Inferred, not traced: the analysis drops the columns of `EXISTS`, and equal expressions are merged, outside the check of AC1.

## Fix

None was tried.

## Test

`SqlDifferenceTest.runsEachOfTwoEqualCallsOfSetConfig` is expected to fail.

## Cost

None.
