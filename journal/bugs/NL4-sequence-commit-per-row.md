# NL4: a multi-row INSERT made one commit for each serial value

## Found by

The independent test of clients and loaders.

## Symptom

An `INSERT … VALUES` of 600 rows with parameters, as JDBC's `reWriteBatchedInserts` sends it, took over five times as long as the same rows in a batch.

## Cause

Each row of `VALUES` had its own call of the sequence, and rows are evaluated one by one.

## Fix

If a serial column has its default in every row, and no row calls a sequence function, one call above the `VALUES` reserves the values of a whole batch.

## Test

`SequenceTest.rowsOfValuesTakeTheirSequenceValuesInOneCall`.

## Cost

None.
