# DC2: a backup of several teams may not fit an identical cluster (open)

## Found by

A restore of two teams' tables that together exceeded a worker's [segment limit](../docs/operations/sizing.md#segments).

## Symptom

With a limit of 48,128 segments, a backup of 53,838 failed with 53000 near its end, and nothing was restored.

## Cause

A restore writes all tables as one team. `SegmentLimit` lets several teams take a worker to twice the limit, but one team only to the limit.

## Fix

None. A worker cannot tell a restore from a `COPY`. Two designs were rejected, and none was implemented:

- An exemption by the staged table's name would let any team take the others' shares, because any team can create a temporary table of that name.
- Staging under the saved owners changes no worker's count until a manifest names them, and makes their `storage_limit`s stop the restore.

A fix needs the restore's mark in the start message and in `WriteOrigin`, which changes the node protocol.

## Test

`SegmentLimitTest.restoreOfSeveralTeamsExceedsTheLimit` is expected to fail.

## Cost

None.
