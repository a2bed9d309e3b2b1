# Views rounded the values of converted columns

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

A view that was created under `gangway.snapshot` showed the present value 1.5 as 2 for good, if the column had been an integer in the
snapshot. A past read through an ordinary view rounded a past 1.5 likewise, if the column had since become an integer.

## Cause

A view casts its result to its stored column types, and `CREATE VIEW` took those from the snapshot.

## Fix

`CREATE VIEW` ignores the setting. A view that reads a past column of another type is not cast.

## Test

`HistoryInteractionTest.roundsNoValueOfAConvertedColumnInAView`
