# NE3: a prepared past read had the present columns (partly open)

## Found by

The independent test of the fixes of past reads.

## Symptom

After `ADD COLUMN`, a prepared `SELECT * FROM t FOR SYSTEM_TIME AS OF $1` always got 0A000. A dropped column gets 42703.

## Cause

Parse analyzes the present table, because only Bind has the time.

## Fix

A portal of such a query has the columns of its time if the client describes it, as libpq does. For clients that describe the statement, the session predicts the columns of the latest
execution of that text, so preparing again helps.

Open, as in 0.6.0: a name that only the past table has gets 42703 at Parse.

## Options that failed

Rejected on paper: the present columns for `*` need invented values. The open half needs parameter types without an analysis, and was not attempted.

## Test

`PastDefinitionTest.preparesAReadWhoseTimeDecidesItsColumns`. `readsADroppedColumnWithATimeParameter` is expected to fail.

## Cost

A driver that keeps the columns gets one 0A000 when a time has other columns than the previous one.
