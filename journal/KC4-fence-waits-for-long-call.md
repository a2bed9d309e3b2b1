# KC4: A released grant in a long call delays every team on its worker (open)

## Found by

The work on leases and fencing. The remaining case is from reading, and was not shown on real processes.

## Symptom

If a grant is released while one of its drivers is in a call without checkpoints ([KC3](KC3-call-without-checkpoint.md)),
no later grant starts on that worker until the call ends.

## Cause

A release that the worker has not confirmed raises its fence. `WorkerLedger` starts a grant behind the fence only after all
released grants have exited, even if it would fit beside them.

## Fix

None was attempted. Starting such a grant gives up the invariant that all running grants were in the ledger at one index,
on which the proofs of P1, P2 and P4 rest.

## Test

`WorkerControllerTest.startsGrantOfOtherTeamThatFitsBesideReleasedGrant` is expected to fail.

## Cost

None.
