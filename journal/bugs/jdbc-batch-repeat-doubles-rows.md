# The repeat of a JDBC autocommit batch doubled rows

## Found by

An independent test saw it once: 1,000 rows became 1,745.

## Symptom

The request id covered only the first 255 statements.

## Cause

The driver sends a Sync after 255 statements to avoid a deadlock, and in autocommit mode that commits them.

## Fix

A Sync that ends an implicit transaction with a request id gets 0A000 if exactly 255 statements had the driver's row limit of 1. Nothing is committed, and the driver stops. Other drivers send one Sync, and are unaffected.

With `preferQueryMode=simple`, a batch is a series of pipelined Query messages. `SimpleQueryBatch` gives each write after the first an id that is derived from the batch's id, its
index and its text. A client that pauses looks like one that sends unrelated writes, so the batch ends only after eight consecutive messages that were not pipelined. A write that has
already committed under its derived id is skipped if it is pipelined, and gets 0A000 otherwise. Only a client that pauses for a whole commit before each of eight consecutive statements escapes this.

## Options that failed

On paper: a derived id without the test for pipelining skips an unrelated write of a pooled connection. That test alone doubles rows whenever the client's thread is descheduled.

## Test

`RequestIdTest.batchTakesEffectOnceOrIsRefused`, `simpleModeBatchTakesEffectOnce` and `simpleModeNeverSkipsAnUnrelatedWrite`.

## Cost

A batch of exactly 255 statements is refused too. In simple mode, each statement of a batch stores two ids, and up to seven plain writes after one with an id store one.
