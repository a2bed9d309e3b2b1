# Restore nothing of a version that is pruned meanwhile

## Symptom

Beside `backup --keep`, a full restore committed some tables and reported the others as damaged. Restoring the latest version then failed, because those tables existed.

## Cause

A segment that pruning had deleted looked like a lost one.

## Fix

A restore that has found a damaged table checks that the manifest still exists, since pruning deletes that first. `BackupVersionsTest` fails without it.

In a directory, the slower of two backups printed a bare `NoSuchFileException`, because the faster one deletes its temporary files. It now names the cause.
