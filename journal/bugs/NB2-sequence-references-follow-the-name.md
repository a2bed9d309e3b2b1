# NB2: a stored reference came to mean another table's sequence

## Found by

The independent test of the fixes of sequences and stored SQL.

## Symptom

Ids repeated after a table with a sequence of the same name passed through the schema, after `UNDROP`, and in views and functions after a rename of the schema. A restored copy read the original's `currval`.

## Cause

The qualified name is not unique, and only the defaults of existing tables were rewritten.

## Fix

`SequenceReference` adds the table's name while the qualified name is ambiguous (from cluster version 2 on). `SequenceDependents` resolves each reference of a default, view or function in the catalog before
the statement, and formats the same sequence in the catalog after it. `UNDROP` and `RESTORE TABLE` resolve by the names of the past, and make the default fail if a later sequence may have the name. A restored copy names its own sequences.

A view or a parameter's default of 0.6.0 has the name as written, and used its reader's search path. It now uses the path that it stored at its creation, as an old `RETURN` body does.

## Options that failed

On paper: a table's id in the text breaks backups, dumps and the rollback to 0.6.0. Renaming the sequence that arrives would make its user's `setval` change the other table.

## Test

`SequenceReferenceTest`, `StoredSqlIdentityTest.definitionsOfClusterVersion1FindASequenceByTheirOwnPath` and `BackupVersionsTest.givesATableThatIsRestoredBesideItsOriginalItsOwnSequenceName`.

## Cost

The drop or move of a table with a sequence also scans all views. A view or function now prevents that drop without `CASCADE`.
