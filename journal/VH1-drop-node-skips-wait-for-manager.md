# VH1: DROP NODE bypassed a drain's wait for an absent manager

## Found by

The independent test of the fixes of recovery, drains and retries.

## Symptom

While a manager was down, a table was rewritten, and its workers stayed `draining`. They were dropped, and after a forced
recovery from that manager the table gave 58030.

## Cause

The fix of [WO5](WO5-drain-omits-files-of-absent-manager.md) withheld only the state `drained`.

## Fix

`DROP NODE` is refused while a drain waits only for a manager. Any other worker can still be dropped, because a lost host may
have had a manager too, and its workers can block writes. Files that only an absent manager needs are not copied again after
such a loss, as in [TS13](TS13-snapshot-files-not-copied.md).

## Test

`MaintenanceWithoutManagerTest.refusesToDropAWorkerWhoseDrainWaitsForAManager` failed without the fix.

## Cost

A planned removal of a worker needs all managers.
