# A key violation showed stored values to a user without SELECT

## Found by

Reading `RowKey.createViolation`, confirmed on a cluster.

## Symptom

With only `UPDATE` on a table whose key is `(name, n)`, `UPDATE t SET n = 0` failed with the detail `Key (name, n)=(secret, 0) already exists`.
The errors 23502 and 23514 have no values, so they were not affected.

## Cause

The table writer formats the key, and knows nothing of privileges.

## Fix

The coordinator removes the detail when the attempt ends, unless the ticket's user may read the table. That precedes the ticket's record and every
interface. PostgreSQL has the same rule.

## Test

`EnforcedKeyTest.violationShowsKeyOnlyToReadersOfTable` failed without the fix.
