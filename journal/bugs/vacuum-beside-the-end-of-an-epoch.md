# VACUUM left deleted rows in the history

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

`VACUUM` succeeded, but a deleted value stayed on three disks for the retention period, if a layout change, `TRUNCATE`, `DROP TABLE` or
`DROP COLUMN` committed while it waited. An automatic layout change could cause this.

## Cause

`VACUUM` erased the history once, and then waited until the current table had no marked file. The concurrent statement moved the marked
files into an ended epoch.

## Fix

It rewrites the table once more if a layout change has swapped in its copy, and finally erases the history again if an ended epoch has
a marked file. The first fix repeated the whole statement until no epoch had ended, which never finished beside repeated `DROP COLUMN`
(`CompactionTest.finishesAVacuumWhileColumnsAreDroppedRepeatedly`).

## Test

`HistoryInteractionTest.vacuumErasesTheFilesThatAConcurrentStatementKeeps`
