# KC16: replaced files stay while a manager is down or a snapshot is open

## Found by

Reading the code and the manual of 0.4.0 (also KS14). No run has filled a disk in this way.

## Symptom

While a manager is down, workers keep each replaced file for 24 hours or more. Each open `REPEATABLE READ` snapshot also keeps
one old copy of every table that is rewritten, whichever team owns it. Under steady updates, full disks would fail other
teams' writes.

## Cause

`FileCollector` keeps the files of every state from the slowest manager's onward, because a forced recovery may start from
any log. A snapshot's pin names no tables, because its transaction may read any table later.

## Fix

Open. The fix of [KS2](KS2-recovery-from-long-absent-manager.md) keeps the files of the absent log's end separately, so the
attempt was to let all others expire after 10 minutes instead of 24 hours. That failed
`RecoveryHorizonTest.keepsTheFilesOfAManagerThatCatchesUpAfterThreeHours`: a returning manager overwrites its last state with an
old snapshot and then with each later entry. If it stops or the others are lost meanwhile, its log lists deleted files. Full
disks give errors while that loses tables, so the limit stays.

A complete fix needs the manager to keep its old state on disk until it has caught up, and `gangway recover` to choose between
the two. That was not built. [The alternatives for snapshots](storage-review.md#options) fail transactions or slow scans.

## Test

`StorageProtocolTest.keepsAtMostOneOldCopyOfATableForAManagerThatIsDown`, which is expected to fail. The snapshot's part has
no failing test: `keepsFilesOfASnapshotUntilItsReleaseOrTheEndOfItsLease` shows the one old copy of each table, and requires
it.

## Cost

None.
