# One team could fill every disk with query history

## Found by

An independent review of the query history against P7, confirmed on a running cluster.

## Symptom

A `READ ONLY` user of a team with `storage_limit = '1MB'` sent `SELECT 1/0` with random 64 KB comments on three connections. In 15 s the history grew by 237 MB in
each replica, which is 57 GB an hour, to be kept for 400 days.

## Cause

The outbox limited only the rows that were not yet stored. The stored ones belong to the team `gangway_history`, which has no limit.

## Fix

Each team has a [limit](../query-history-limit.md) that follows from the workers' disks. A first fix refused the team only once a worker was below its reserve, when the others' large writes already failed.

## Test

`QueryHistorySpaceTest.floodIsRefusedWhileOtherTeamsStillHaveSpace`
