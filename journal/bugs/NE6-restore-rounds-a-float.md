# NE6: RESTORE TABLE rounded a float if extra_float_digits was 0

## Found by

The independent test of the fixes of past reads.

## Symptom

0.30000000000000004 was stored as 0.3 in a numeric column whose type a view fixes.

## Cause

The check that each value survives the cast compared text, which the setting rounds.

## Fix

Floats and their arrays are also compared as values.

## Options that failed

Rejected on paper: comparing only values misses a changed scale, and some types have no equality.

## Test

`PastDefinitionTest.refusesToRoundAFloatWhateverItsTextIs`.

## Cost

None.
