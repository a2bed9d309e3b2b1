# MW2: VACUUM forced a layout change on another team's table

## Found by

The independent test of hot keys on 0.6.0.

## Symptom

Two joined tables of two teams shared a map of hot keys. The `VACUUM` of one rewrote both, and the open transactions on both got 40001.

## Cause

`HotKeyErasure` changed every table with that map, as a user's change, which forces its swap after 3 s.

## Fix

It changes only tables that the user owns, and names the others in a warning. These hold a hash of the key, not its text. The change yields to writes like an automatic one.

## Test

`ErasureScopeTest.vacuumOfAHotKeyFailsNoTransactionAndChangesNoTableOfAnotherTeam`

## Cost

The two tables' join needs an exchange until their maps agree again. Such a `VACUUM` waits for open writes, and fails with 55006 if they leave no gap in 10 minutes.
