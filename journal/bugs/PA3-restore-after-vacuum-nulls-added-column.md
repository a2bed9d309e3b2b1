# PA3: after VACUUM, RESTORE TABLE stored NULL in a column that was added with a default

## Found by

The independent test of the fixes for wrong answers.

## Symptom

The column was added after the snapshot, and its default had changed or was `now()`. A `NOT NULL` column got the new default. No release has the bug.

## Cause

The fix of CE2 let `VACUUM` discard the missing value once no segment needed it. `RESTORE TABLE` needs it too, and read its absence as "added without a default".

## Fix

`VACUUM` keeps the value while a snapshot precedes the column. It erases all other past times, and a later snapshot has the column, so no restore can need a discarded value.

Marking the value as unknown was rejected: a routine `VACUUM` would then change the restored value from the old default to the new one.

## Test

`ErasureScopeTest.keepsTheReplacedDefaultOfAnAddedColumnForAnEarlierSnapshot`.

## Cost

Erasing the value needs those snapshots dropped first. If any row was updated or deleted since them, `VACUUM` already names them in 55006.
