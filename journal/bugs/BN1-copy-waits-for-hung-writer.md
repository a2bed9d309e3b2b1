# BN1: a large COPY waits for a writer whose disk hangs

## Found by

The fix of [AH3](AH3-hung-disk-blocks-writes.md), of which this is the remainder.

## Symptom

A `COPY` of more than 8 MiB waited until the disk resumed or a timeout ended it, if it started before the stall was reported. Later ones avoid the worker.

## Cause

Replicas could copy a large segment only after its writer had synced it, and the coordinator no longer has the input for another attempt.

## Fix

A stalled writer has the replicas copy its unsynced files. They verify the checksums and sync as before, and the writer is omitted under the rule
of AH3. If those copies do not suffice, it waits for its disk and repeats the missing ones. During a stall, reads for peers have their own threads.

The `COPY` still waited if the disk also blocked the creation, writing or reading of files, or if it required the stalled replica
at its start ([CF3](CF3-write-keeps-its-required-replicas.md)). Both need another attempt, so the coordinator now writes the pages that leave its buffer to a temporary
file (`InputSpool`). The file takes no space from other teams. If it finds none, the `COPY` continues without it, and then waits as before.
Failing the statement instead would also fail it on a slow disk.

## Test

In `HungDiskTest`, `commitsLargeCopyWhoseWriterHangs` failed without the fix. `largeCopyWaitsForStalledWriterThatTheCommitRequires` checks the
durability rule. `commitsLargeCopyWhoseWriterCannotOpenFiles` failed without the spool.

## Cost

A stalled worker has up to eight more threads. An omitted writer is out of sync until it is repaired, even if its disk was only slow. A large `COPY` writes its encoded rows once to the coordinator's disk, without a sync.
