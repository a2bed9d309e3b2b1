# A request id ignored the snapshot

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

An HTTP query with a used request id and another `snapshot` got the first snapshot's rows. On a connection, such a write was skipped as a repeat.

## Cause

No statement digest had the snapshot's name, and the HTTP API compared no digest if the texts were equal.

## Fix

The digests include a nonempty name, so stored digests stay valid. The HTTP API always compares them, which costs a submission with a
request id one read from the leader.

## Test

`HistoryInteractionTest.refusesARequestIdWithAnotherSnapshot`
