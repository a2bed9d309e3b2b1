# An expired user could still commit and fetch

## Found by

An independent review of roles, on a running cluster.

## Symptom

After its `VALID UNTIL`, a user committed an open transaction. After that or `NOLOGIN`, it fetched the rows of a cursor.

## Cause

A statement checks its user when it reads the catalog, which `COMMIT` and `FETCH` do not. The commit's precondition covered `NOLOGIN`, but not a time.

## Fix

The coordinator checks the expiry before a commit, and the whole login before `FETCH`.

## Test

`RoleTest.expiredUserNeitherCommitsNorFetches`
