# KC16: replaced files stay while a manager is down or a snapshot is open

## Found by

Reading the code and the manual of 0.4.0 (also KS14). No run has filled a disk in this way.

## Symptom

While a manager is down, for up to 24 hours, workers delete no replaced file. Each open `REPEATABLE READ` snapshot also keeps
one old copy of every table that is rewritten, whichever team owns it. Under steady updates, full disks would fail other
teams' writes.

## Cause

`FileCollector` keeps the files of every state from the slowest manager's onward, because a forced recovery may start from
any log. A snapshot's pin names no tables, because its transaction may read any table later.

## Fix

Open, and not attempted. Keeping only the files of the absent manager's last state would bound the cost at one copy, but the
leader knows only a lower bound of that log's end. [The alternatives for snapshots](storage-review.md#options) fail
transactions or slow scans.

## Test

`StorageProtocolTest.keepsAtMostOneOldCopyOfATableForAManagerThatIsDown`, which is expected to fail. The snapshot's part has
no failing test: `keepsFilesOfASnapshotUntilItsReleaseOrTheEndOfItsLease` shows the one old copy of each table, and requires
it.

## Cost

None.
