# EH1: a team's first four snapshot versions are not counted (open)

## Found by

A test of the fix of [DA2](DA2-snapshots-fill-the-heap.md) with few snapshots per team.

## Symptom

`MERGE`s of a million rows ended a coordinator of 256 MiB, and no snapshot was refused: the 27th with four snapshots in each of several teams,
and the 30th with four snapshots in all.

## Cause

`SnapshotMemory` neither measures nor refuses a team's first four versions, and each can retain up to 64 MiB of write history.

## Fix

None was attempted. Without the allowance, a team's few ordinary snapshots could be refused for the writes of others.
A third case, in which refused sessions retained their versions, is [EH2](EH2-idle-sessions-retain-a-version.md).

## Test

`SnapshotMemoryTest.countsTheFirstFourVersionsOfATeam` is expected to fail.

## Cost

None.
