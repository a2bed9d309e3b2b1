# NF1: one team's MERGEs terminate the only snapshot of another team

## Found by

The independent test of the fix of [EH1](EH1-first-versions-are-not-counted.md), which introduced it.

## Symptom

On a coordinator of 256 MiB, a team ran 24 `MERGE`s of a million rows beside two of its own `REPEATABLE READ` transactions. Another team's only
such transaction, which read a table of one row, was terminated with 53200. 0.6.0 ran the same script without an error. With 40 teams that each
opened one snapshot between 40 `MERGE`s, 27 were terminated. Both break P7.

## Cause

A snapshot retains a whole catalog version, with the write history of every team's tables: up to 64 MiB. `SnapshotMemory` charges it to the reader,
although the writer determines it and a reader needs none of it.

## Fix

Of the teams above their equal share, those with several versions now lose sessions first. That fixes the first case.

**Open:** if the teams' single versions together exceed 3/8 of the heap, one is still terminated. Sparing them would restore EH1, in which the
coordinator exits. The complete fix is a snapshot without write history. It was not tried: the history is a component of each table's record,
which plans and buffered upserts also retain.

## Test

`SnapshotMemoryTest.endsSnapshotsOfATeamWithSeveralVersionsFirst`. `keepsTheOnlySnapshotOfEachTeamBesideMerges` is expected to fail.
