# MR9: setval(…, max(id)) got 0A000, and four smaller differences

## Found by

The independent test of SQL.

## Symptom

The usual statement after a load failed. `setval` accepted a value beyond the column's type, an identity column could drop `NOT NULL`, `identity_start` and `identity_increment` were NULL, and `has_column_privilege` accepted a missing column.

## Cause

The call was part of the workers' plan, where no session exists. The checks were missing.

## Fix

For a query whose only result is `setval`, the workers compute the arguments and the coordinator makes the call. That needs a connection and at most one row. The checks were added.

## Options that failed

A call from the worker would run again with each attempt.

## Test

`SequenceTest.setvalTakesItsValueFromATable`, `setvalOfATableNeedsOneRow`, `setvalRefusesAValueBeyondTheColumnType` and `identityColumnHasItsPostgresProperties`.

## Cost

None.
