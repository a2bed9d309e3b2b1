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

It erases and marks again while an ended epoch has a marked file, or a layout change has swapped in its copy. Repeating it after every
end of an epoch was simpler, but would erase a table that is dropped after its rewrite.

## Test

`HistoryInteractionTest.vacuumErasesTheFilesThatAConcurrentStatementKeeps`
