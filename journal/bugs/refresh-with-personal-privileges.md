# A refresh gave one user's privileges to the whole team

## Found by

An independent review of roles and the query history, confirmed on a running cluster.

## Symptom

A user replaced a function that a materialized view called, so that it read a table which only a colleague could read. The colleague's next `REFRESH` stored those rows for
the team. Through a function, a refresh could also read its own view, and silently found it empty.

## Cause

Only an administrator's refresh switched to the owner. Any other ran with the privileges and the `current_user` of its user. Roles and materialized views were built at the same time.

## Fix

`AnalyzedQuery.checkPrivileges` checks a refresh with the owning team alone. It also runs when a queued ticket is analyzed again, which a check in `REFRESH` would have missed.
`current_user` is the team, and a refresh that reads its own view or a user's error messages is refused.

## Test

`RoleTest.materializedViewStoresOnlyWhatItsTeamMayRead` and `StoredQueryTest.refusesARefreshThatReadsItsOwnViewThroughAFunction`
