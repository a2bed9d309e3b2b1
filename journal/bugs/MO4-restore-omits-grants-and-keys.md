# MO4, NO4, NO5: a restore silently omitted grants and keys

## Found by

The independent test of backups. The cases of `--table` had no ids.

## Symptom

A full restore omitted the grants on the query history. `restore --table` omitted foreign keys, and turned an unpopulated materialized view into an empty table.
NO4: a full restore never ended if its own team was paused in the backup. NO5: with `default_transaction_read_only`, a backup saved its version, exited with 1 and never pruned.

## Cause

The history's tables were removed from the manifest, and its views were never in it. `--table` knew only one table. The history's rows are added under a ticket, after the commit.
A backup records its time with a write.

## Fix

The target's history relations take the backup's privileges, in the restore's transaction. From cluster version 2 a manifest has the history's views. `--table` adds each
foreign key by name or says why it cannot, and refuses an unpopulated view. The restoring team is not paused, with a message.
Both commands turn the read-only default off.

## Test

`OddObjectRestoreTest` and `RandomRestoreTest`

## Cost

A backup of 0.6.0 has the grants on the history's tables, but not those on its views.
