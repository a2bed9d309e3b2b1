# A dropped column returned in a snapshot's dropped table

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

One retention period after `DROP TABLE`, its snapshot showed the columns that had been dropped before, and the old names of renamed ones.

## Cause

The read took its columns from the last epoch that had not expired.

## Fix

The record of the drop keeps the columns.

## Test

`HistoryInteractionTest.keepsTheLastColumnsOfADroppedTableAfterItsRetentionPeriod`
