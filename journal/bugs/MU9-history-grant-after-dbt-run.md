# MU9: analysts lost a snapshot after a dbt run

## Found by

An independent test of 0.6.0.

## Symptom

After dbt replaced a table, reads of the snapshot got 42501, although `running-a-close.md` said that its grant is needed once.

## Cause

A dropped table is read with the privileges on its successor, as `history.md` says, and the successor had only `SELECT`.

## Fix

The guide adds `ALTER DEFAULT PRIVILEGES`, which gives each successor `HISTORY`. The product is unchanged.

## Test

None in the repository. The tester's statements return the snapshot's rows once they include the guide's new one.

## Cost

None.
