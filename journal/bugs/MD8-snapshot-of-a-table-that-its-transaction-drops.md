# MD8: one team's snapshot made every backup fail

## Found by

The independent test of definitions beside history.

## Symptom

After `BEGIN; CREATE SNAPSHOT; DROP TABLE; COMMIT`, each backup failed with 72000.

## Cause

The snapshot listed the table, but has the time of the commit, at which the table no longer existed.

## Fix

The drop gets 55006. A backup skips a table that a snapshot lists but does not hold.

## Options that failed

Listing the tables at the commit was rejected: the user drops the table in the belief that the snapshot has its rows.

## Test

`SnapshotCopiesTest`, and `PastDefinitionTest.refusesToDropATableInTheTransactionOfItsSnapshot`

## Cost

Such a transaction must commit its snapshot first. The rows of a table that 0.6.0 dropped in this way are in no snapshot.
