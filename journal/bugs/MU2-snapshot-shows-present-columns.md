# MU2, MU7, MU3, MD4, MD5: a past table had the present names and columns

## Found by

The independent tests of a user's close with dbt, and of definitions beside history.

## Symptom

- MU2: after dbt replaced a column by a wider copy, a snapshot read NULL in it.
- MU7: after a rotation by renames, a snapshot showed one table under two names.
- MU3: a backup omitted a snapshot's columns that were dropped since.
- MD4: `RESTORE TABLE` of a replaced table rounded values, omitted columns and repeated serial ids.
- MD5: a column that was added with a default and then converted read NULL, and `RESTORE TABLE` stored that.

## Cause

A past table took the present table's columns. Reads, views, `RESTORE TABLE` and backups each matched them to the past ones in their own way.

## Fix

A past table has the columns of its time. `PastNames` alone says which past table or column a name means: the one that had the name, and otherwise the
present one, followed through its renames. A view that is older than the time keeps its objects. A column that did not exist is an error, but only if the
pruned plan reads it, so that a `SELECT *` view of a table that has gained a column still works. `RestoredColumns` gives each past value a column that holds it exactly.
A column whose type the distribution or a view fixes keeps it, if a query shows that every value survives the cast.

From cluster version 2, an epoch records what renames and widenings replace (`EarlierNames`), and a view the time of its binding. `SetCommitTime` carries the version.

## Options that failed

These were rejected on paper.

- A definition in each snapshot multiplies the replicated state, and does nothing for `FOR SYSTEM_TIME`.
- Ending the epoch at a rename keeps a second copy of the table's files.
- Keeping the default for an added column gives a total of NULL or 0 once a view is changed to read that column.
- Without the view's time, a view that was created again after a rotation cannot be told from one that followed its table.

## Renames before cluster version 2 (open)

No fix is possible. Two catalogs were built under the rules of version 1. In one, `a` and `b` swapped names by three renames after a snapshot. In the other, they had the final names all along, and the table
got three changes that renamed nothing. A recursive comparison found the catalogs equal, and segments identify their columns by id. So no answer is right for both. Managers of 0.7.0 cannot record
more before the finalization, because their state must equal that of 0.6.0.

An error for both was rejected. It would make a snapshot unreadable for good after an upgrade, if its table had since got a constraint or a default. The values are those of the snapshot, under the names that 0.6.0 showed.
`CatalogHistoryTest.keepsTheNameBeforeARenameOfClusterVersion1` is expected to fail.

## Test

`PastDefinitionTest`, and `OddObjectRestoreTest.savesTheSnapshotOfAHistoryTableAndDroppedColumns`. `RandomRestoreTest` compares each restored copy with what its table showed.

## Cost

`SELECT *` of a past time no longer has the present columns. A dropped column stays readable with `HISTORY`. Renames from before cluster version 2 are unknown. A view from
before it counts as older than the time if its table or column has been renamed since its creation.
