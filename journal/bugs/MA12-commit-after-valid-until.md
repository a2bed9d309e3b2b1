# MA12: a commit succeeded just after `VALID UNTIL` had expired its user

## Found by

The independent test of access control.

## Symptom

1 to 3% of such commits succeeded, if another coordinator had run the `ALTER USER`.

## Cause

Only the coordinator's catalog replica was checked, which may lag.

## Fix

From cluster version 2, `CommitProcessor` compares the user of each `RequireLogin` with the log entry's time. The precondition cannot do that itself, because coordinators apply it too.

## Test

`DroppedCommandTest.refusesCommitOfUserWhoseExpiryTheCoordinatorHasNotSeen`. The script then had 600 refusals in 600 commits.

## Cost

None.
