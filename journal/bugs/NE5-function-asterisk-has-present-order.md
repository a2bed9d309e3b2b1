# NE5: the asterisk of a function had the present column order in a snapshot

## Found by

The independent test of the fixes of past reads.

## Symptom

After `debit` was replaced by a copy, a `RETURNS TABLE` function with `SELECT *` returns a snapshot's `debit` and `credit` swapped.

## Cause

The body is analyzed at each call, and its asterisk has the present columns. They match the result columns by position.

## Fix

A function's binding time now follows its text and columns. If it precedes the past time, or the table then still had the past columns (`PastTables.isWrittenFor`), the
asterisk has the past columns. Otherwise it has the present ones. The first version of this fix caused [PA1, PA2 and PA5](PA1-function-column-order-in-past-reads.md), which has the final design.

## Options that failed

On paper: the past order for every function breaks those that were created after the change. Names alone miss a function that declares its own.

## Test

`PastDefinitionTest.keepsTheColumnOrderOfAFunctionsAsterisk` and `functionReadsASnapshotWithTheColumnsForWhichItWasWritten`.

## Cost

None.
