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

The managers' catalog still has the value until the column or table is dropped, since it does not record the columns of a segment.

## Test

`ErasedDefaultTest`, which also restores tables in which all or some rows still need the value.
`ErasureScopeTest.removesTheDroppedDefaultOfAnAddedColumn` shows the value in the catalog, and is expected to fail.

## Cost

None. The format is unchanged.
