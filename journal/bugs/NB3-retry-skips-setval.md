# NB3: the retry of a rolled-back transaction skipped its setval

## Found by

The independent test of the fixes of sequences and stored SQL.

## Symptom

The retry of a reload with `setval(…, 1, false)` committed the ids 3 and 4 instead of 1 and 2.

## Cause

The fix of MH2 applied `setval` once for a request id, even if the run that made the call never committed.

## Fix

A session remembers the values that its failed transaction took directly after a `setval`. If the sequence is still at the last of them, the retry moves it back by compare-and-set. If it is past the value for another
reason, either outcome may be wrong, so the transaction gets 55000 when it asks for a value of that sequence.

## Options that failed

On paper: always calling it again is MH2, if the first run is still open or others have taken values. Refusing the call itself would fail a load that only sets the sequence at its end.

## Test

`SequenceTest.retryTakesTheValuesOfItsRolledBackRunAgain` and `retryDoesNotTakeValuesAfterThoseOfAnotherTransaction`.

## Cost

A retry on another connection needs a new request id if its first run took values after `setval`.
