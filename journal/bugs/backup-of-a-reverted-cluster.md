# Refuse to add a reverted cluster to its backup

## Symptom

A cluster whose directories were all replaced by an earlier copy added a version to its backup, with the same cluster id and recovery generation. Its five writes got the ids 81 to 117,
and the lost ones had had 78 to 114. An equal id would have reused the lost rows, or replaced those of the earlier version.

## Cause

A segment is identified by its table, shard and write id, and the catalog has no checksum of it. Forced recoveries are safe, because they skip ids by the wall clock. Nothing tells a cluster that all of its disks were reverted.

## Fix

`backup` refuses a cluster whose catalog version is below the previous version's, or that has one of its segments with another size. `BackupVersionsTest` fails without the first check.

## Open

A reverted cluster that has since passed that catalog version, and whose reused ids all have equal sizes, is not noticed. The manual says to use a new destination. A proof needs a checksum of each segment in the catalog.
A write's commit time would not do, because a compaction takes that of its earliest input.
