# MN4: reads of system tables ignored a cancellation without the managers

## Found by

The independent test of partitions in network namespaces.

## Symptom

On a cut-off coordinator, they ignored a cancel request and `statement_timeout` for 20 s.

## Cause

The tables wait for the managers through a reader that all sessions share, and that knows no statement.

## Fix

Every scan passes through `VirtualTables.readBatches`, which now binds the statement's cancellation check for the waits in it. They run it every 100 ms.
Passing the session to each table was the other option; a new table could have omitted it.

## Test

`MaintenanceWithoutManagerTest.statementTimeoutEndsReadsOfSystemTables` failed without the fix.

## Cost

None.
