# CF3: a write waits for a hung disk after another replica was repaired (open)

## Found by

The independent test of the fix of [AH3](AH3-hung-disk-blocks-writes.md), of which this is a remainder.

## Symptom

An `INSERT` that began while one replica was out of sync waited for another's hung disk until its timeout. The repair took 30 s, for an unknown reason.

## Cause

`StartMessages` computes the required replicas once for each attempt.

## Fix

None was tried.

## Test

`HungDiskTest.omitsHungDiskOnceAnotherReplicaIsRepaired` is expected to fail.

## Cost

None.
