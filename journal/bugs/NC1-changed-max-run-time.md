# NC1: a lowered `max_run_time` did not reach running queries

## Found by

An independent test during the work on 0.7.0.

## Symptom

A query still held its threads 25 s after `max_run_time` was lowered to 3 s, so its team's head waited longer than the bound.

## Cause

The deadline was computed once, at the grant.

## Fix

From cluster version 2, each change of the teams recomputes the deadlines of all grants. A raised value applies too.

## Test

`TicketLifeCycleTest.appliesAChangedMaxRunTimeToRunningQueriesFromClusterVersion2` failed without the fix. It also checks the old rule at version 1.

## Cost

One pass over the grants for each change of a team. Lowering the value now cancels queries that have already run for longer.
