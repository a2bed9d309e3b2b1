# MU1, MU6: indexes of materialized views

## Found by

The independent test of dbt and `pg_dump`.

## Symptom

dbt reported success, but never refreshed a materialized view whose model had an index that is not unique (MU1). `CREATE UNIQUE INDEX` and `ANALYZE` got 55000
for a view without data, so Gangway's own dump lost its keys (MU6).

## Cause

`CREATE INDEX` recorded nothing, so each dbt run saw a missing index, and created it instead of refreshing. The generated queries of a new key and of `ANALYZE`
were refused like a user's read of an unpopulated view.

## Fix

An index on columns of a materialized view is stored as `TableConstraint.Index`, with its access method, and appears in `pg_index`. Nothing is built.
Maintenance queries read an unpopulated view as an empty table.

## Options that failed

Recording the indexes of ordinary tables too would turn the `CREATE INDEX` that pandas sends with each table into a schema change that conflicts with writes.

## Test

The end of `materialized_views.slt`, which also runs on PostgreSQL.

## Cost

The record needs cluster version 2. dbt's first run after the finalization creates the index, and only the next one refreshes.
