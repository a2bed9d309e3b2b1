# YS7: a commit counts a file that was damaged after its `fsync` (open)

## Found by

The independent test of the fix of [VE2](VE2-write-during-worker-stop.md). 0.4.0 has it too.

## Symptom

An open write's file is truncated on every replica while the workers run. `COMMIT` succeeds, and the table gives 58030.

## Cause

Only the files of committed writes are reported as lost and repaired.

## Fix

None has been built. [YS1](YS1-inventory-ignores-damage.md) covers damage before or during a restart. A worker could report the damaged files of
open writes when its scrub finds them, which needs a new log record and misses a commit that comes first. Covering that too needs each
commit to read its files again.

## Test

`WorkerRestartTransactionTest.refusesAWriteWhoseFileWasTruncatedWithoutARestart` is expected to fail.

## Cost

None.
