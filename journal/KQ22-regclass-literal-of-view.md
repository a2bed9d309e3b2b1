# KQ22: A view's regclass literal was resolved for each reader

## Found by

A lead from the review of SQL, confirmed against PostgreSQL 18.

## Symptom

A view with `'u'::regclass` failed with 42P01 under another `search_path`. It also did after `u` or its schema was renamed,
unless the view read `u`.

## Cause

The literal is the argument of a function that runs in the reader's session.

## Fix

The analysis of a view qualifies the literal by the view's own search path, and follows renames of the relations that the
view reads.

`CREATE VIEW` also stores the literal's table or view as a dependency. A marker in place of its column names tells that a read
of the view needs neither its privileges nor its version, so the stored format is unchanged. A dependency prevents a drop, so
it is stored only if the creator has `SELECT` on the relation. `pg_get_viewdef` shows the new name.

## Test

`SqlDifferenceTest`: three tests of `regclassLiteral`. `regclassLiteralFollowsARenameOfAnyTable` fails without the dependency.
`ViewSecurityTest.regclassDependencyNeedsNoPrivilegeToRead` covers privileges and drops.

## Cost

As in PostgreSQL, dropping the named relation needs `CASCADE`. The literal remains a plain name in a view of an earlier release
until that is replaced, and if the creator lacks `SELECT`, or the relation is the view itself or depends on it.
A view cannot be replaced by a query that reads a view whose literal names it (42P19, ZE6), because a backup needs an order of the views.
`ViewSecurityTest.regclassLiteralFollowsARenameOfAnUnreadableTable` is expected to fail.
