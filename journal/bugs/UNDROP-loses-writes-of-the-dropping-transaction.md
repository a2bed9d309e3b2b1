# `UNDROP` undid the writes of the transaction that dropped the table

## Found by

The independent test of history, which saw it once.

## Symptom

After `BEGIN; INSERT …; DELETE …; DROP TABLE t; COMMIT; UNDROP TABLE t`, the inserted rows were gone and the deleted ones were back.

## Cause

An ended epoch keeps the table as it was before the commit, and the files that a commit both adds and removes were not retained.

## Fix

From cluster version 2, such a commit retains its own files, and adds an epoch with the table as it was dropped. No time selects that epoch, so past reads are unchanged.
Closing the ordinary epoch with the final table would have been wrong after a `TRUNCATE` or `DROP COLUMN` in the same transaction.

## Test

`OpenTransactionTest.undropKeepsChangesOfTheDroppingTransaction`

## Cost

Those files stay for the table's `history_retention`.
