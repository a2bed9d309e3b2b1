# KC5: a manager that crashes while one of three is down stays passive

## Found by

The design of [the restart protocol](../raft.md#the-restart-protocol), a run without a quorum, and the manual of 0.4.0 (KS13).

## Symptom

With one of three managers down, a restart of a second stops admission and logins until the third runs, even if its disk is
intact.

## Cause

A started manager cannot tell whether its disk is an old copy, so it waits for a majority of the other managers.

## Fix

Fixed for a planned restart, and open for a crash. For a crash, no fix is possible that keeps the protection against an old disk. Take managers A, B and C, of which A is down and B
restarts. In one history, B's disk is intact and has every commit. In another, A and B confirmed a further commit that C
never received, and B then started from a copy of its disk from before that commit. B and C have the same files and receive
the same messages in both. If they resume in the first, they resume in the second, and lose a confirmed commit.

A marker of a clean stop is copied with the disk. Workers learn of a commit up to a second after it is confirmed, and may be
down too. Only a counter outside the disk, or an operator's statement, separates the two histories. Five managers tolerate
one that is down and one that restarts.

A planned stop has such a counter: C's memory. B tells C where its log ends and then promises nothing more, and C gives that position only to B's next incarnation.
In the second history, B ran in between, which needed C's reply and so used the notice up. See [the design](../manager-changes.md#planned-restarts).

## Test

`RaftReplicaTest.commitsAfterARestartWithAnIntactDiskWhileOneOfThreeIsDown`, which is expected to fail.
`staleDiskCannotElectMemberThatMissedCommittedEntries` is the second history. `MembershipTest` has the planned restart, with an intact disk and with both kinds of stale disk.

## Cost

A manager's stop takes up to 1.2 s longer if the others do not answer.
