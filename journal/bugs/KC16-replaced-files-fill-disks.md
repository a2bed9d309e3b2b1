# KC16: replaced files stay while a manager is down or a snapshot is open

## Found by

Reading the code and the manual of 0.4.0 (also KS14). `SnapshotDiskTest` has since filled a disk of 64 MiB with one idle snapshot after each reload.

## Symptom

While a manager was down, workers kept each replaced file for 24 hours or more. Under steady updates, full disks would fail other
teams' writes.

## Cause

`FileCollector` kept the files of every state from the slowest manager's onward, because a forced recovery could start from
any state through which that manager catches up.

## Fix

A recovery now uses no state that lists its manager as absent ([KS2](KS2-recovery-from-long-absent-manager.md)). Files that are
written over 10 s after the manager stopped are therefore deleted as if it were running.

That timeout was 10 minutes at first. A review found that only the write rate bounded the files of those minutes: a table that is rewritten
at 100 MB/s would leave 60 GB, whatever its own size. The fix of [YS6](YS6-catch-up-files-not-repaired.md) shortened it.

The first attempt only shortened the 24 hours to 10 minutes. A manager that stopped during its catch-up then listed deleted files.

One old copy of each rewritten table still stays for the absent manager, and one for each open `REPEATABLE READ` snapshot, which
may read any table later. [The alternatives for snapshots](../storage-review.md#options) fail transactions or slow scans.

Ending the oldest snapshots while a disk is nearly full was considered, and not built. Coordinators do not know which snapshot holds
files on that disk, so it would also end backups that free nothing.

## Test

`SnapshotDiskTest.reloadsBesideIdleSnapshots` is expected to fail. It passes with `READ COMMITTED`.

`RecoveryHorizonTest.keepsOnlyTheStatesUpToTheAbsenceAndNoneAfterTheReturn` checks the leader's pins, and
`StorageProtocolTest.keepsOnlyTheFilesOfAnAbsentManagerAmongThoseOfExpiredStates` that such pins leave exactly one old copy. They
replace a test that was expected to fail. It set the pins of a manager that is not yet absent, under which no file may be deleted.
`ForcedRecoveryTest.deletesFilesThatAreWrittenAndReplacedDuringAnAbsence` counts a real worker's files, and then recovers from the absent manager.
With the 10 minutes it failed, because all five copies stayed.

On real processes, with that timeout and a rewrite every 10 s, a worker's files stayed at 62 from the tenth minute on. Without the fix they kept growing,
to 75 after 13 minutes. One remained after the manager's return.

## Cost

That of KS2. An election before the absence is logged restarts the 10 s. If two managers are absent, the files that were
written between their stops are kept too.
