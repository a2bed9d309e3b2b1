# MB3: the query history omits the CPU time of a revoked query (open)

## Found by

The independent test of the console of 0.6.0.

## Symptom

`gangway.usage` and `gangway.query_history` have no CPU time for an attempt that `CANCEL TICKET` or `max_run_time` ends. `gangway.team_usage` has it.

## Cause

The managers end the ticket first, and the coordinator reports the CPU time afterwards. By then the ticket no longer names its statement, and the record
of an HTTP statement is already final.

## Fix

None was built. The record would have to wait for the coordinator's report or the end of its lease, which is a new rule of the replicated state.

## Test

`AuditRegistryTest.recordsTheCpuTimeOfACancelledTicket` is expected to fail.

## Cost

None.
