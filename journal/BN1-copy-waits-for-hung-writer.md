# BN1: a large COPY waits for a writer whose disk hangs (open)

## Found by

The fix of [AH3](AH3-hung-disk-blocks-writes.md), of which this is the remainder.

## Symptom

A `COPY` of more than 8 MiB waits until the disk resumes or a timeout ends it, if it started before the stall was reported. Later ones avoid the worker.

## Cause

A large segment exists only on its writer's disk until that has synced it, and the coordinator no longer has the input for another attempt.

## Fix

None was built. Failing the statement would also fail it on a slow disk. A fix must send large segments to the replicas while they are encoded.

## Test

`HungDiskTest.commitsLargeCopyWhoseWriterHangs` is expected to fail.
