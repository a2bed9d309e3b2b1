# PD1 to PD5: a `SETOF table` function has the present columns in a snapshot (open)

## Found by

The independent test of the fix of [PA1](PA1-function-column-order-in-past-reads.md).

## Symptom

In a snapshot, a view over such a function reads another column after renames (PD1). A function that does not read its table swaps values after a column was replaced (PD2).
A renamed column's past name gets 42703 (PD3). 0.6.0 has none of these. A set operation over the table and a redeployed function joins two column orders by position (PD5).

Related, and in 0.6.0 too: aliases of a subquery or a `WITH` in a function match a recreated view by position, without 55000 (PD4). `PastColumnOrder` checks only results, set operations and aliases directly on a view or call.

## Cause

From reading: since [MD2](MD2-functions-skip-the-binding.md), `StoredFunctions.withCurrentColumns` gives the function the present columns of its table. 0.6.0 kept those of its creation.

## Fix

None.

## Options that failed

Reverting both fixes of [NE5](NE5-function-asterisk-has-present-order.md): all four still show, and NE5 and PA5 return.

## Test

Each has a test in `PastFunctionColumnsTest` that is expected to fail.

## Cost

None.
