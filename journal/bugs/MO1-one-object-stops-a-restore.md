# MO1, MO2, MO3, MO6: one object stopped a restore

## Found by

The independent test of backups.

## Symptom

- MO1: a view of a system table failed a full restore, and could no longer be created.
- MO2: so did a damaged table with a damaged materialized view.
- MO6: so did a stored `CHECK` that no write can compile.
- MO3: `restore --table` evaluated checks again, at another time and in another zone.

## Cause

Once the query history had stored the schema `gangway`, its system tables counted as missing. The second `DROP … CASCADE` found nothing. A load compiled
checks that it would skip, and `--table` did not stage its rows. In general, any error but two ended the restore.

## Fix

From cluster version 2, only the history's own relations must exist in that schema. Both kinds of restore stage their rows, without checks. An error that one
definition or its rows can cause omits only that object and its views: `DefinitionImport` bisects the part under a savepoint. A name conflict still restores nothing.
If the tables of snapshots exceed the commit record, which any team can bring about, they follow in further transactions.

## Test

`OddObjectRestoreTest`, `RandomRestoreTest`, and `BackupLimitsTest.restoresMoreTablesOfSnapshotsThanOneCommitCanHold`

## Cost

`restore --table` meets the owner's `storage_limit` only after its load. Before finalization, a restore omits a view of a system table, and names it.
