# PA8: one row with an empty value let a shifted CSV file load

## Found by

The independent test of the fixes for wrong answers.

## Symptom

Under `id,amount,note`, the rows `1,12,50,` and `2,,,` loaded with `note = 50`.

## Cause

The fix of NL1 took a row without two adjacent non-empty values as proof that rows end with a delimiter. But `,`, `,5` and `Doe,` are split values too.

## Fix

Only a row without two adjacent unquoted fields is proof, because it has no other reading.

## Test

`SourceFileTest.refusesAnExtraFieldThatMayShiftEveryRow`.

## Cost

A file without quotes whose rows, but not its header, end with a delimiter always needs `--pad-rows`, unless it has one column.
