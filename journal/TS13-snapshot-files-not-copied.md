# TS13: files that only a snapshot needs are not repaired or moved (open)

## Found by

The independent test of suspected losses on 0.4.0.

## Symptom

After `VACUUM FULL`, an open `REPEATABLE READ` transaction gets 58030 once every worker that had its files has lost its disk or
has been drained. No committed data is lost, and a new transaction reads the table.

## Cause

The managers keep only the index of a pin. No catalog lists the replaced files, so nothing copies them.

## Fix

None yet. The replicated state would have to list the replaced files of each pin, and who has them, which changes the stored
format. Two smaller changes were rejected: a drain that waits for pins lets an idle session stop it, and deferring compaction
covers neither `TRUNCATE` nor `DROP`.

One prototype avoided the format change. The managers kept each pin's catalog in memory, and each manifest had the worker copy
the pinned files of changed tables from any live worker. It was discarded:

- `repairsFilesThatOnlyASnapshotNeeds` passed, but `movesFilesThatOnlyASnapshotNeeds` still found no readable replica. No
  catalog records the copies, so `SnapshotPlacement` cannot use them and a drain cannot wait for them.
- `StorageProtocolTest.boundsChunksAndEventBatchesByTheSizeOfDeletedIds` failed. The cause was not determined.
- The manifests had no size limit, and a manager that starts from a stored snapshot would lack the pinned catalogs.

## Test

`RepairProtocolTest`: `repairsFilesThatOnlyASnapshotNeeds` and `movesFilesThatOnlyASnapshotNeeds` are expected to fail.

## Cost

None.
