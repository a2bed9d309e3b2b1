# RESTORE TABLE failed on a converted key column, and left sequences behind its rows

## Found by

Reading `TableRestoration` for what it assumes about columns, and trying both cases on a cluster.

## Symptom

After `ALTER COLUMN … TYPE` on a column of the primary key, `RESTORE TABLE` failed with 42P16. After `TRUNCATE … RESTART IDENTITY` and `RESTORE TABLE`,
the next insert got the id of a restored row.

## Cause

A restored column always accepted NULL, which a primary key forbids. The history kept no attributes of a table, and so no last values.

## Fix

A column of the primary key stays `NOT NULL`. An ended epoch keeps its last values, and the restore reserves and discards the values up to them, which is
safe beside other sessions. Using the column's maximum was rejected, because one explicit id near the type's limit would exhaust the sequence.

## Test

`EnforcedKeyTest.restoreGivesColumnOfPrimaryKeyItsEarlierType` and `sequencesContinueAfterRestoredRows` failed without the fix.
