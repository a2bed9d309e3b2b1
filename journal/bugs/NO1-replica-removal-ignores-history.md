# NO1, MH5, MO7, NO2: files that only history holds did not count as data

## Found by

The independent tests of history and of the operator's tools. A reading of the code added `DROP NODE` during an outage, and the rack metric.

## Symptom, cause and fix

`StoredTable.listDataWrites` now defines a shard's data once: the current files and those that history holds.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| NO1 | A `CREATE TABLE` while two workers were down made them delete the only good copies of a snapshot | `GroupsDraft.addTable` removed dead replicas at once, and could shrink a shard to its live workers | They retire as in a repair, and stay assigned without a replacement |
| MH5 | `DROP NODE` removed the last copies of a snapshot, or got XX000 after a layout change | `ReplicaRemoval` compared only current files, in the table's present layout | It compares the data of the replica's own group, also of a table that the same commit truncates |
| | Dropping one dead worker during an outage discarded all history of a group without tables | `HeldFiles.forgetGroup` | Such a drop is refused while the shard has data |
| MO7 | History expired for good after a forced recovery, before its workers had registered | `expireLostFiles` trusted the recovered placement | It skips files from before the recovery. `RecoveredFiles` also waits for held files before it releases unlisted ones. |
| NO2 | `gangway.shards` and the shard metrics were healthy beside an unreadable snapshot | They omitted earlier layouts, and the metrics all held files | Both use the data of every group |

The replicated rules apply from cluster version 2. Before that, a coordinator of this release already refuses the `DROP NODE`.

A snapshot's file that all replicas have lost keeps a worker `draining`, exactly as a current file does, so that a damaged copy stays on disk.
That is unchanged: `DROP NODE` works, and the shard now shows as unavailable.

## Options that were rejected

- Letting `DROP NODE` of a dead worker give up history that no snapshot holds. `UNDROP` would then be lost by a statement that protects every other file.
- Expiring recovered history once all workers have registered. The recovered catalog does not know all workers.

## Test

`HistoryFilesTest` and `ReplicaStateTest`. A first form of the test for NO1 passed without the fix, because its unkeyed tables were in different groups, and
in a small cluster the returning workers were assigned again before they deleted anything.

## Cost

- Dropping the last, lost holders of history needs `VACUUM`, `PURGE`, or their start with empty directories.
- If the dead replicas are a shard's only second host or rack, writes to the new table wait for the repair, like those to any other table.
- History from before a forced recovery that is really lost delays drains of its shard until its retention period ends.
