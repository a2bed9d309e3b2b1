# Erase hot keys whatever layout changes precede or accompany `VACUUM`

## Symptoms

- After `SET DISTRIBUTED RANDOMLY`, `DELETE`, `VACUUM` and `ERASE TICKETS`, the managers' snapshots still had the text of the table's former hot key.
- `VACUUM` of a deleted hot key failed with 55006 beside `ALTER TABLE ... SET (shards)`. The manual says that it waits.
- `SET (shards = 6, spread_by = 's')` succeeded although `s` was dropped during the copy. The table then had an option that nothing showed, and was never spread.

## Causes

The record of a table's latest change held both layouts with their keys. `VACUUM` replaced it with a change that copied nothing, but only for a hashed table.
It requested its changes without waiting for a user's. `LayoutRules.checkTarget` looked at the spread column only if there were hot keys.

## Options

| Option | Assessment |
|---|---|
| Replace the record of every kind of table | Each such change is a swap, which fails open transactions after 3 s. |
| **A finished change keeps no hot keys** | There is nothing to erase, and `VACUUM` needs one swap less. |

`TextErasureTest` and `LayoutChangeTest` fail without the fixes.
