# No team could create a view of its query history

## Found by

An independent review of the query history, on a running cluster.

## Symptom

`CREATE VIEW v AS TABLE gangway.usage` always got 40001, "a concurrent revocation of USAGE on schema gangway".

## Cause

Coordinators let every team use the schema `gangway`, but the commit's precondition required a stored grant. Before the history, that schema had only virtual tables, which need no precondition.

## Fix

The precondition skips `USAGE` for that schema.

## Test

`QueryHistoryTest.teamCreatesViewsOfItsHistory`
