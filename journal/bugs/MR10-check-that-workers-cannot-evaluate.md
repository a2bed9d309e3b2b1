# MR10 and the first half of MO6: a check was accepted although no write could evaluate it

## Found by

The independent tests of SQL results and of backups.

## Symptom

`CHECK (period = current_setting('app.period'))` was accepted, and then every write failed with 0A000.

## Cause

`bindCheck` refused volatile and catalog functions, but not the other functions that only a session's coordinator can evaluate.

## Fix

Each function that calls `callServerFunction` is marked where it is defined. `bindCheck` lowers the condition as a write does, and refuses such a call.
A table of 0.6.0 with such a check accepts writes again after `DROP CONSTRAINT`.

A similar opt-in flag decided whether a result could be cached. Now a stable function is not cached unless it declares `setCacheableVolatility`.

## Options that failed

None. Evaluating the setting would be a new feature, and would make a restore depend on the restoring session.

## Test

The end of `function_binding.slt`, and `FunctionCatalogTest.stableFunctionIsCachedOnlyIfItDeclaresThat`.

## Cost

None.
