# MH3: a restarted sequence gave a value that an unfinished insert had

## Found by

The independent test of recorded histories.

## Symptom

An `INSERT` that had taken its value before `TRUNCATE … RESTART IDENTITY` committed after it. `ALTER COLUMN … RESTART` had the same fault.

## Cause

The truncation left the definition unchanged. The `ALTER` raised only `schemaVersion`, which `Planner.adoptLayout` takes for a layout change that buffered rows may follow.

## Fix

Every restart makes a new definition that also skips a column id, so unfinished writes conflict and a queued HTTP statement is analyzed again. A transaction
that has called `nextval` itself conflicts too.

## Options that failed

Raising only `schemaVersion` failed the test, for the cause above. A restart counter in `ColumnSequence` would apply only after the finalization.

## Test

`SequenceTest.restartConflictsWithAnOpenInsert` and `restartConflictsWithAnEarlierNextval`.

## Cost

A transaction that calls `nextval` also gets 40001 if a column is added to that table meanwhile.
