# The repeat of a JDBC autocommit batch doubled rows

## Found by

An independent test saw it once: 1,000 rows became 1,745.

## Symptom

The request id covered only the first 255 statements.

## Cause

The driver sends a Sync after 255 statements to avoid a deadlock, and in autocommit mode that commits them.

## Fix

A Sync that ends an implicit transaction with a request id gets 0A000 if exactly 255 statements had the driver's row limit of 1. Nothing is committed, and the driver stops. Other drivers send one Sync, and are unaffected.
With `preferQueryMode=simple`, a batch is a series of ordinary statements, which the server cannot recognize.

## Options that failed

Passing a derived id to the next transaction was rejected, because the server cannot tell the rest of a batch from an unrelated write.

## Test

`RequestIdTest.batchTakesEffectOnceOrIsRefused`.

## Cost

A batch of exactly 255 statements is refused too.
