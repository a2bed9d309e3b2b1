# CE2: a backup contained the erased default of an added column

## Found by

The independent test of the control plane and its promises.

## Symptom

After `ADD COLUMN token text DEFAULT 'secret'`, `DROP DEFAULT`, an `UPDATE` of all rows and `VACUUM`, a new backup's manifest still
contained the value. It also did after `TRUNCATE`. 0.4.0 has the bug.

## Cause

The column's definition stores the value for the segments that were written without the column. Nothing clears it, and the
manifest copied the definition.

## Fix

After it has copied the segments, `gangway backup` omits the value from the manifest unless a segment lacks the column.

The catalog does not record the columns of a segment. So if the value is no longer the column's default, `VACUUM` rewrites all segments, and then commits `DiscardMissingValues`
(cluster version 2). The managers refuse that if an older segment has returned, as through `UNDROP`.

The change keeps the schema version, so that open writes still commit. The first version failed them all the same, because plans compare whole definitions; `followDiscards` now allows the difference.

## Test

`ErasedDefaultTest`, which also restores tables in which all or some rows still need the value.
`ErasureScopeTest.removesTheDroppedDefaultOfAnAddedColumn` searches a manager's files, and `keepsTheRowsThatHaveTheReplacedDefaultOfAnAddedColumn` has an open write and a snapshot.

## Cost

One full rewrite at the first `VACUUM` after such a default has changed. That includes a default such as `now()`.
