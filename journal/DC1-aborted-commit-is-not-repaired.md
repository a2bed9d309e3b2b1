# DC1: a forced recovery applies an aborted commit whose files were never repaired (open)

## Found by

The independent test of the operator's tools. It is the remainder of [UO2](UO2-recovery-applies-aborted-commit.md).

## Symptom

A leader died with a `COMMIT` at the end of its log that no follower had, and stayed down. The disk of each of that shard's workers was replaced
in turn. After a forced recovery from the old leader, the whole table gave 58030, although the workers had its confirmed rows.

## Cause

Workers keep the files of an aborted write for that manager, but the catalog does not list them, so nothing copies them.

## Fix

None was built. Three designs were rejected by reading:

- Omitting the log's end at a recovery would lose confirmed commits, because a log does not show which of its last entries a majority had.
- Sending the kept files along with a repair misses each shard that needs no other file.
- Retaining them in the catalog needs a report from the workers and a new log record, because the new leader never saw the list of files.
  That would be complete, but would add every rollback during a manager's absence to the catalog.

## Test

`StorageProtocolTest.recoversAnAbortedCommitAfterEachWorkerWasLost` is expected to fail.

## Cost

None.
