# The stored result of a replaced table had other privileges than its read

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

After a snapshot's table was renamed, a stored result of it stayed readable without `SELECT`. After it was dropped, a team that could
read it on a connection got 403 for every HTTP result.

## Cause

A result recorded only `HISTORY` on the past table.

## Fix

It also records the renamed table, or the successor of the dropped one, whose privileges the read needs.

## Test

`HistoryInteractionTest.checksAStoredResultOfAReplacedTableLikeItsRead`
