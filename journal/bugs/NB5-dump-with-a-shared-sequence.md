# NB5: a dump with a default on another table's sequence did not load

## Found by

The independent test of the fixes of sequences and stored SQL.

## Symptom

If the default's table sorted first, it failed with 42P01, or took the sequence from its serial or identity column.

## Cause

The fix of MU4 showed such a default with the cast that declares a serial column, and required its sequence, but `pg_depend` did not order the two.

## Fix

Only a serial column's default has the cast. `pg_depend` has a row for each default on a sequence, and `pg_attrdef` adds the schema to an unambiguous name of 0.6.0.

## Options that failed

None.

## Test

`test_schema_dump_has_each_sequence_before_its_other_users` in `test_tools.py`.

## Cost

A read of `pg_depend` scans all defaults.
