# MW3: VACUUM without names kept the hot key of an emptied table

## Found by

The independent test of hot keys on 0.6.0.

## Symptom

After `TRUNCATE` and the expiry of the history, the key stayed in `gangway.hot_keys` and in the managers' snapshot.

## Cause

`TableMaintenance` selected only tables with files or with bytes of history.

## Fix

It also selects tables with hot keys, planned hot keys, statistics or earlier epochs. The same selection serves `ANALYZE`.

## Test

`ErasureScopeTest.vacuumWithoutNamesRemovesTheHotKeyOfAnEmptiedTable`

## Cost

None worth measuring.
