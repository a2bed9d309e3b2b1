# NE1: a later column name of a past table meant the outer query's column

## Found by

The independent test of the fixes of past reads.

## Symptom

After a rename, `DELETE FROM charges WHERE account_id IN (SELECT account_id FROM closed FOR SNAPSHOT s)` deleted every row. An added column did the same, and `USING` gave 42703.

## Cause

The fix of MU2 tried present names only after all outer scopes.

## Fix

The analysis collects the names that its past tables have only in the present. An unqualified reference with such a name that passes over a scope with columns gets 42702, as does a
natural join that such a name could change. The set covers the statement, so it also applies through `SELECT *` subqueries and `WITH` items. `USING` accepts the present name.

## Options that failed

Rejected on paper: preferring the inner table silently changes a report that was written before the rename.

## Test

`PastDefinitionTest.neverBindsALaterNameToAnotherTable`.

## Cost

An outer reference with such a name needs its table's name, even if the past table is in another part of the statement.
