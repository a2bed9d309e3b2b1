# FC1: steady schema changes on an isolated coordinator delay its handover (open)

## Found by

The independent test of the fix of [EA2](EA2-busy-coordinator-keeps-its-lease.md). It is a remainder of [CE1](CE1-coordinator-without-workers.md).

## Symptom

One client ran `CREATE VIEW` without a pause on a coordinator that reached no worker. Its HTTP ticket had not moved after 60 s in three of four
runs. With 200 ms between the statements, it moved after 27 s.

## Cause

By the code, a renewal passes while any commit is pending, because an expiry would abort that commit. One such renewal extends the lease.

## Fix

None, and none was built. The coordinator would have to refuse or hold schema changes that succeed today.

## Test

`CoordinatorPartitionTest.anotherCoordinatorRunsItsHttpTicketDuringSteadySchemaChanges` is expected to fail. It has 16 clients, because with one the
outcome depends on the timing.

## Cost

None.
