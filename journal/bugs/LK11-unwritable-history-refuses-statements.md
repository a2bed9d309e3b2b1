# LK11: statements are refused while the query history cannot be written (open)

## Found by

The known issues of 0.6.0 listed it without a test.

## Symptom

A team gets 53000 after about 30,000 statements, and all active teams after about 100,000.

## Cause

The managers keep each record until it is stored, in a bounded outbox. They refuse a statement whose record has no room, so that none runs unrecorded.

## Fix

None was built. The records would need a second durable store, or statements would have to run without a record.

## Test

`AuditRegistryTest.acceptsStatementsWhileTheHistoryIsNotWritten` is expected to fail.

## Cost

None.
