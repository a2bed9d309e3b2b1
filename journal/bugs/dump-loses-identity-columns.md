# A schema dump lost identity columns, and could not load serial ones

## Found by

Running `pg_dump --schema-only` on a table with both.

## Symptom

An identity column was dumped as a plain `NOT NULL` column. A serial column had `DEFAULT nextval('name'::regclass)`, and its `CREATE TABLE` failed with 42P01.

## Cause

pg_dump finds sequences in `pg_class` and `pg_depend`, which listed none.

## Fix

Both list the sequences of identity columns, and `ADD GENERATED` accepts `SEQUENCE NAME`. A serial column's sequence stays unlisted, since pg_dump would write
`CREATE SEQUENCE`, which is refused. `CREATE TABLE` instead reads that default as a serial column, and fails if the name is taken, so no two columns appear to share a sequence.

## Test

`test_schema_dump_recreates_the_definitions` has both kinds of column, and inserts rows after the load.
