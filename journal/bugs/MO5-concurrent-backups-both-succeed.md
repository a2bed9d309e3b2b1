# MO5: two concurrent backups both succeeded

## Found by

The independent test of backups, with a stalled rename.

## Symptom

Both commands exited with 0, and each deleted the other's segments.

## Cause

`Files.move` checks for the target and then renames, which replaces it.

## Fix

The manifest is created by a hard link. A file system without links gets an exclusive create, where a crash can leave a manifest that fails its checksum.

## Test

`BackupDirectoryTest.neverReplacesTheObjectOfAConcurrentCreation`

## Cost

None.
