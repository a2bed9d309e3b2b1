# MA13, MA5: the query history ignored snapshots, and omitted their reads

## Found by

The independent test of access and audit.

## Symptom

- MA13: `FOR SNAPSHOT` on the query history returned the present rows, even for an undefined snapshot. A past read through a view did the same for any system table.
- MA5: `tables_read` lacked a snapshot's table that was dropped or replaced.

## Cause

`PastResolver` skipped the whole schema `gangway`, and only a direct reference refused a system table. `listTablesRead` knew only present relations.

## Fix

The history's tables are read in a snapshot like any other, and a backup has their copies. `PastResolver` refuses each explicit past read of a system table.
`tables_read` has the past and the present name of each past table.

## Test

`PastDefinitionTest.readsTheQueryHistoryInASnapshotAndNoSystemTable` and `recordsTheReadOfADroppedTableUnderItsName`

## Cost

A view that joins a system table gives 42809 with `FOR SNAPSHOT`. It works with `gangway.snapshot`.
