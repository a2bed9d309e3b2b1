# NB1: the upgrade moved a default to another schema's sequence

## Found by

The independent test of the fixes of sequences and stored SQL.

## Symptom

A default of 0.6.0 silently repeated ids from another sequence. A temporary table, or another team's grant, made its inserts fail with 55000.

## Cause

The fix of MU4 chose among all sequences of the name by the owner's explicit grants, which omit the administrator's rights, and ignored the path that 0.6.0 used.

## Fix

The table's own sequence wins, other sessions' temporary tables do not count, and `AccessControl` decides what the owner can use. Among several candidates, the inserter's path must find the one
in the table's schema, or else the owner's. So an insert never takes another sequence than 0.6.0 would have found. Such a candidate cannot be dropped without `CASCADE`.

## Options that failed

On paper: preferring the table's schema alone is a guess. Always refusing several candidates lets any team stop the inserts.

## Test

`SequenceNamesTest`.

## Cost

An insert through such a default scans the catalog's tables, as before.
