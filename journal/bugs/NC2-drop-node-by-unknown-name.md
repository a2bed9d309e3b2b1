# NC2: `DROP NODE` by name removed a lost manager's replacement (partly open)

## Found by

An independent test during the work on 0.7.0.

## Symptom

A manager was lost, and then a coordinator restarted. On that coordinator, `DROP NODE` with the manager's name gave 42704. Once a replacement had the same
name, it removed the live replacement.

## Cause

The names of managers are not replicated. A coordinator knows only those that have answered since it started.

## Fix

While a member's name is unknown, a name that is no worker's gets 55000, with that member's address. The statement first waits 3 s for an answer, for a
manager that has just joined. The address works as before.

Open: the lost manager still cannot be dropped by name there. That needs the names in the replicated state, which was not built.

## Test

`UnknownManagerNameTest.keepsTheReplacementThatHasTheSameName` failed without the fix. `dropsTheLostManagerByName` is expected to fail.

## Cost

In that state, a live manager must be dropped by its address too.
