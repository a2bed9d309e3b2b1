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

A snapshot now discards the write history when it is taken (`Catalog.discardWriteHistories`). It can still write: its writes can conflict only with later commits, and those are checked
against the latest version. The snapshot of buffered upserts keeps the history of the tables that its transaction has already written. Doing it at once, and not under pressure, means that no plan or cursor has
a reference to the full version. Of the teams above their equal share, those with several versions lose sessions first.

**Open:** a snapshot needs the definitions, statistics and file lists of its time. If the single versions of several teams exceed 3/8 of the heap with those, one is still terminated. Sparing them would restore EH1,
in which the coordinator exits. That takes the replacement of about as much metadata as the cluster may hold, where 64 MiB of keys for each snapshot sufficed before.

## Test

`SnapshotMemoryTest.keepsTheOnlySnapshotOfEachTeamBesideMerges`. Four tests of that class filled the heap with `MERGE` keys, and now do it with replaced comments.

## Cost

Taking a snapshot visits each table once, on the session's thread.
