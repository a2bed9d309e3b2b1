# EJ1: two volatile WITH items of equal text were taken for one sort key

## Found by

The independent test of the fixes of subqueries. 0.4.0 does not have it.

## Symptom

`ORDER BY id IN (SELECT id FROM second_sample)` sorted by a selected test of `first_sample`.

## Cause

The signature of a subquery omitted the ids of its shared items.

## Fix

It has the ids of the shared items outside the subquery. Volatile items with one reference each are not shared, and were not tested.

## Test

The last query of `volatile_keys.slt` failed without the fix.

## Cost

None.
