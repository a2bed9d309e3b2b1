# MB4: a cancelled HTTP ticket had no CPU time when read by id

## Found by

The independent test of the console of 0.6.0.

## Symptom

`cpu_ms` was 0 by id, and right in a scan.

## Cause

The CPU time arrives after the ticket has ended. It was added to the history, but not to the copy that `RequestRegistry` keeps for lookups.

## Fix

From cluster version 2, it is added to both.

## Test

`TicketLifeCycleTest.cancelledDetachedTicketHasItsCpuTimeWhenReadById` failed without the fix.

## Cost

None.
