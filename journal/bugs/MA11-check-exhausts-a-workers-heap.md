# MA11: a large CHECK exhausted a worker's heap

## Found by

The independent test of team isolation.

## Symptom

An `INSERT` into a table whose `CHECK` has 300 calls of `replace` filled a worker's heap, and another team's query got 53200.

## Cause

Only filters and projections had a context that counts the buffers of their expressions. `CHECK`, `RETURNING`, `ON CONFLICT` and
the residual conditions of joins used the driver's own context, which ignores reservations.

## Fix

The writer and a join's probe have counting contexts. `ExpressionAccount` charges their nodes and vectors by the rule of projections
(`ExpressionSize`), and shortens the batches of a write's very large expressions. A join's batches keep their length.

Counting in the driver's context was rejected: it outlives the operators of spilled partitions and of recursive steps, so their charges would add up.

## Test

`SmallHeapTest.countsTheIntermediateValuesOfALargeExpression`, and `evaluatesALargeExpressionInPartsOfABatch` for the ordinary case.

## Cost

Such a statement gets 53200 if its buffers exceed the query memory, like the same expression in a filter.
