# ML2: INSERT … VALUES … RETURNING returned its rows by shard

## Found by

The independent test of clients and loaders.

## Symptom

With a subquery among the values, a client paired the returned ids with the wrong rows.

## Cause

Such a statement has no local plan, so the writers sent their rows as they stored them.

## Fix

The rows get an ordinal and are computed in that order by a query. They are then stored like any other computed rows, which keeps their order.

## Options that failed

An ordinal that passes through the writers would change the plan format, and so wait for the finalization.

## Test

`SequenceTest.valuesWithSubqueriesAreReturnedInTheirOrder`.

## Cost

Such a statement has two tickets.
