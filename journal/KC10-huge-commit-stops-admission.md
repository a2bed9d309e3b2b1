# KC10: a huge commit stops admission while it is applied

## Found by

The [measurement of the managers' lock](manager-lock.md#decision), and the work on TA5.

## Symptom

A transaction that created 8,000 tables stalled all teams' statements for 1.5 to 2.6 s. Commits of 2.6 million files held the
lock for up to 6.7 s, and caused elections.

## Cause

A commit is one command of one log entry, and `ClusterStateMachine` validates and applies it in one step, under the lock that
also guards Raft and admission.

## Fix

Open, and not attempted. The next catalog would have to be built outside the lock while later entries are applied, and be
installed at a log index on which all managers agree. That needs new log records, and a second validation against the commits
in between.

## Test

`StorageProtocolTest.appliesAHugeCommitInShortSteps`, which is expected to fail. It compares the CPU time of the longest step
with the 100 ms that a worker's replacement may delay a grant.

## Cost

None.
