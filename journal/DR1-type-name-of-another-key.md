# DR1: pg_typeof read the key of another type

## Found by

A comparison with PostgreSQL 18. No release had it.

## Symptom

With a `varchar` column `v`, `SELECT pg_typeof(v) … GROUP BY pg_typeof(v::text)` returned `text`. PostgreSQL and 0.4.0 give 42803.

## Cause

Before it gives 42803, the analysis looks for a key in a lenient form, which equates `v` with `v::text`.

## Fix

An expression that calls `pg_typeof` keeps such casts.

`SELECT v … GROUP BY v::text`, which PostgreSQL refuses, is still accepted, because a stored view may contain it. `v` keeps its value and its type.

## Test

Two statements of `cast_grouping_keys.slt`, which returned rows without the fix.

## Cost

None.
