# The repeat of a JDBC autocommit batch doubled rows (also PA4; open in simple mode)

## Found by

An independent test saw it once: 1,000 rows became 1,745.

## Symptom

The request id covered only the first 255 statements.

## Cause

The driver sends a Sync after 255 statements to avoid a deadlock, and in autocommit mode that commits them.

## Fix

A Sync that ends an implicit transaction with a request id gets 0A000 if exactly 255 statements had the driver's row limit of 1. Nothing is committed, and the driver stops. Other drivers send one Sync, and are unaffected.

## Simple mode has no safe fix

With `preferQueryMode=simple`, each statement of a batch is a Query message and a transaction, so the id covers only the first. Nothing marks a batch: against a recording server, driver 42.7.15 sent the
same bytes, `Q "INSERT 1"`, `Q "INSERT 2"` and no Sync, for `executeBatch` and for two calls of `execute`. After the repeat of an id, the second write must be skipped if it is a part of the batch, and must run
if it is not. Only its arrival time differs, and a descheduled client or a retransmitted packet delays a batch's statement without bound. Its text proves nothing, because jobs send equal writes on purpose.

| Option | Result |
|---|---|
| Ids derived from the batch's id, index and text; a pipelined match is skipped (built in 8d832aa5, reverted) | PA4, found by the independent test of that fix: the second statement of any later batch is pipelined too, so a confirmed write without an id was lost. Batches with `ANALYZE` or `BEGIN` still doubled. |
| End the batch at the first write that is not pipelined (on paper) | Doubles rows whenever the client pauses for one commit. |
| Refuse each write that follows one with an id (on paper) | Fails the unrelated writes of a pooled connection. |
| Refuse ids in autocommit mode from this driver in simple mode (on paper) | Fails the single write with an id, which is the ordinary use and is correct. |

## Test

`RequestIdTest.batchTakesEffectOnceOrIsRefused`, and `simpleModeRunsAnUnrelatedBatchAfterARepeat` for PA4. `simpleModeBatchTakesEffectOnce` is expected to fail.

## Cost

A batch of exactly 255 statements is refused too.
