# ML4, ML1, MR6, NL2: currval and lastval returned the value of another row

## Found by

The independent tests of clients and of SQL.

## Symptom

In a repeat they had the connection's earlier value (ML4), in a batch's `RETURNING` that of the last statement (ML1), and after `DISCARD ALL` the previous client's (MR6). `COPY`, a long `VALUES` and `INSERT … SELECT` stored the last row's (NL2).

## Cause

Nothing reset the session's values, and an expression is evaluated for all rows before the next one is.

## Fix

A repeat and `DISCARD` forget the values. A transaction that returned one and then proves to be a repeat gets 23505. A statement whose `RETURNING` has a side effect joins no batch.
`SequenceCallOrder` refuses a statement that reads a sequence and takes two of its values without a read between them. `ColumnDefaults` evaluates row by row if a default calls a sequence function.

## Test

`SequenceTest`: `repeatHasNoCurrentValue`, `transactionThatHasReturnedItsOwnValueIsNoExactRepeat`, `eachStatementOfABatchReturnsItsOwnCurrentValue`, `refusesTheCurrentValueOfAnotherRow`, `defaultsOfALoadReadTheirOwnCurrentValues` and `discardForgetsCurrentValues`.

## Cost

Each statement with such a `RETURNING` has its own ticket. A load into a table with such a default takes its serial values one by one.
