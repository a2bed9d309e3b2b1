# LK3: a read that returned its rows was `failed` in the query history

## Found by

`QueryHistoryFailureTest`, and the independent check of recorded histories under faults.

## Cause

The client got its answer before the managers had the ticket's release. If the coordinator then crashed or was paused, the lease's expiry failed the ticket. The report of a coordinator
that returned did not help, because a ticket's error outranked it.

## Fix

A read that has returned all rows reports its row count, and waits for the managers before it completes. From cluster version 2, that report outranks the ticket's error.

## What remains

The wait ends after 3 s without a leader, because running queries are promised to continue without a majority, and no log can then learn the outcome. If the coordinator then crashes before it reaches them, the row is still `failed`.

## Test

`ReadReportTest` and `AuditRegistryTest.recordsSuccessOfReadWhoseReleaseCameAfterTheLease`

## Cost

While the query history is on, each read with a ticket waits for one more log entry. That is [about 1.5 ms](../cost-of-fixes-0.7.0.md#lookups) on an idle machine.
