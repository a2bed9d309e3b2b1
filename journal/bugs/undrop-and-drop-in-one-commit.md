# UNDROP and DROP in one transaction made a table unrecoverable

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

A later `UNDROP TABLE` failed with 42P01, although the files were kept.

## Cause

The second drop got the time of its commit, at which no epoch ended.

## Fix

Such a drop keeps the time of the first.

## Test

`HistoryInteractionTest.undropsATableThatOneTransactionHasUndroppedAndDropped`
