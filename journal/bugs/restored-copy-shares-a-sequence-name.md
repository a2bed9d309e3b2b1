# Give a restored copy of a table its own sequence name

## Symptom

After `restore --table ports --as ports_copy`, `setval(pg_get_serial_sequence('ports_copy', 'id'), 5)` set the sequence of `ports`, which then repeated its values.

## Cause

The copy kept the name `ports_id_seq`, and the functions take the first sequence of a name in the schema.

## Fix

A name that is taken gets a number. `BackupVersionsTest` fails without it.
