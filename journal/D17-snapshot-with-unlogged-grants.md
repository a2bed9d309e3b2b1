# D17: A manager can refuse its directory in an upgrade from 0.3.0 (open)

## Found by

The comparison of the documents of 0.4.0 with each other. It was not seen in a run.

## Symptom

A manager whose snapshot ends at the last entry of the old release, and includes grants of that entry, stops with a message. It
rejoins with an empty directory, and no commit is lost.

## Cause

The grants of an entry are logged by the next one. A leader with another admission policy cannot derive the last ones, and
decides again, so that snapshot has a state that the log does not lead to. 0.4.0 has the current policy, so its directories are
not affected.

## Fix

None was built. The grants cannot be undone, because the snapshot lacks the state before them. The manager would have to fetch
the leader's snapshot although its own log is complete, for which the Raft library has no request.

## Test

`AdmissionPolicyTest.followsUpgradedLeaderFromSnapshotWithUnloggedGrants` is expected to fail.

## Cost

None.
