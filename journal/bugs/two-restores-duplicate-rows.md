# Two restores of an empty table duplicated every row

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

Two concurrent `RESTORE TABLE` statements both committed after a mistaken `DELETE` or `TRUNCATE`.

## Cause

Restores conflicted only through the rows that both deleted.

## Fix

A restore that deletes no row truncates the table, and so conflicts with any write. Guarding every restore would make it fail beside a feed.

## Test

`HistoryInteractionTest.commitsOnlyOneOfTwoRestoresOfAnEmptyTable`
