# KS2: a forced recovery from a manager that was down for over 24 hours lacked files

## Found by

Reading the manual of 0.4.0.

## Symptom

Tables that were compacted, truncated or dropped while that manager was down gave 58030, and needed a backup.

## Cause

`RecoveryHorizon` stopped counting a manager after 24 hours, and the workers then deleted the files that only its log needs.

## Fix

When a manager is 10 minutes behind, the leader logs its own state index as a bound on the write ids in that manager's log.
Files of writes up to the bound no longer expire (`RecoveryPins`). The bound is in the replicated state, because a new leader
could only choose a later one, and each election would then pin another day of replaced files.

No needed file is deleted, for these reasons:

1. The rule only adds a condition to the old one, so it keeps every file that 0.4.0 kept.
2. A write id is the state index of a grant, and a commit is proposed only after its grant was applied. The leader's state index
   therefore bounds the write ids in every log, even in an uncommitted last entry.
3. The absent log does not grow after the bound is taken, because a connection that is silent for a minute closes. If the manager
   acknowledges more, the bound is taken again. Until it is logged, the leader uses its current index.

Two cases stay open. A manager that returns after more than 24 hours catches up through states whose files have expired, so its
log is no complete source until it has caught up. [KC16](KC16-replaced-files-fill-disks.md) says what closing that needs. And
the old bound remains if a manager returns and stops again, and the leader is lost before it has logged that return, which takes
one commit. That log lacks files 24 hours later.

## Test

`RecoveryHorizonTest.keepsTheFilesOfAManagerThatIsDownForLonger`, `keepsTheEndOfEveryLogThroughRandomAbsencesAndRestarts` and
`StorageProtocolTest.keepsOnlyTheFilesOfAnAbsentManagerAmongThoseOfExpiredStates` failed without the new condition. They use a
simulated clock; no real cluster ran for 24 hours. `keepsTheFilesOfAManagerThatStopsAgainWhileItCatchesUp` and
`keepsTheFilesOfAManagerThatStopsAgainBeforeItsReturnIsLogged` are expected to fail.

## Cost

Until the manager returns, workers keep one old copy of the data and the writes of those 10 minutes. The log has a new record,
and snapshots and manifests have new fields.
