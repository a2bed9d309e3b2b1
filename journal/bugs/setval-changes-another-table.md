# setval changed the sequence of another table

## Found by

Reading how sequences are named, and then replacing a table as a migration does.

## Symptom

After `ALTER TABLE t RENAME TO t_old` and `CREATE TABLE t (id serial)`, both sequences were called `t_id_seq`. `setval(pg_get_serial_sequence('t_old', 'id'), …)`
then set the sequence of `t`, which could give a value twice. `DROP INDEX` likewise dropped the first of two unique indexes with one name.

## Cause

A sequence or index is part of its table's definition, so nothing kept its name unique in the schema, and a lookup took the first match.

## Fix

A new sequence gets a free name, such as `t_id_seq1`. `SET SCHEMA`, `UNDROP` and concurrent transactions can still bring equal names together, so
a lookup with two matches fails with 42P09. Deriving the name from the table's current name was rejected, because PostgreSQL's clients expect it to outlast a rename.

## Test

`EnforcedKeyTest.sequenceOfReplacedTableKeepsItsOwnName` and `nameThatTwoTablesUseIsRefused` failed without the fix.
