# MA8, MD1, MA4, MD6, MR5, MA6: a refresh borrowed the refresher's session

## Found by

The independent tests of access control (MA), of definitions (MD) and of SQL results (MR).

## Symptom

A team's materialized view reset its role with `set_config` during an administrator's refresh, and stored all password verifiers (MA8). A refresh called an
overload that another team had created later (MD1), answered `pg_has_role` for its user (MA4), and read that user's path and temporary tables (MD6, MR5).
It ignored the owner's revoked `SELECT`, and always got 40001 without `TRUNCATE` (MA6).

## Cause

The refresh set `role` in the session, printed the stored query, and ran that text as the session's `INSERT`. Only the privilege check used the owner, and it
exempted every table that the owner owned.

## Fix

The analyzer binds `REFRESH` itself, from the stored definition, as it expands a view. `AnalyzedQuery.selectView` gives the analysis, the privilege check and the
evaluation a `CatalogView` of the owning team alone, also when a queued ticket is bound again. `OwnerContext` evaluates no function that reads or changes a session.
Ownership replaces privileges only on the target, also for a type change's `USING`.

The same leak existed without a refresh: `DEFAULT gangway_export_manifest(0)` stored the manifest at an administrator's `INSERT`. `StoredCommands` now lists the
functions with side effects that stored SQL may call, and refuses the others at each analysis, so also in old objects. Checks cannot call volatile or catalog
functions, and layout changes, backup and restore evaluate no defaults or views.

## Options that failed

Resetting every setting would group a Berlin user's `date_trunc('month', …)` by UTC months, unlike PostgreSQL. The time zone, text styles and snapshot give no
access, so they remain. Custom settings remain too, except an administrator's for another team.

## Test

`StoredSqlIdentityTest`

## Cost

A view or default can no longer call `set_config`, `setval` or the signal functions. A refresh of constants takes its ticket at once, not at the commit.
