# AO8: one value beyond the limits of input failed a whole restore (partly open)

## Found by

The independent test of the operator's tools. 0.4.0 has it too.

## Symptom

A table held an `array_agg` of 2,100,000 elements. `backup` succeeded, and `restore` restored nothing. So did a sum of over 131,072 digits, and a timestamp that was rounded past the last one.

## Cause

A restore parses each value as client input, and `SavedTable` only encoded the rows.

## Fix

It also parses them, so `backup` names the table, and `restore` restores the others. Rounding checks the range of a timestamp.

Such a table itself still cannot be restored. The limit on elements bounds a coordinator's heap for any client's input, and applying it to `array_agg` would fail queries that work.

## Test

`BackupLimitsTest.namesATableWithAValueBeyondTheLimitsOfInput` failed without the fix.
`restoresAnArrayBeyondTheLimitOfInput` is expected to fail.

## Cost

`backup` and `restore` parse each row once more. Not measured.
