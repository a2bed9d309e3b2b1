# KQ22: A view's regclass literal was resolved for each reader (partly open)

## Found by

A lead from the review of SQL, confirmed against PostgreSQL 18.

## Symptom

A view with `'u'::regclass` failed with 42P01 under another `search_path`. It still does after `u` or its schema is renamed,
unless the view also reads `u`.

## Cause

The literal is the argument of a function that runs in the reader's session.

## Fix

The analysis of a view qualifies the literal by the view's own search path, and follows renames of the relations that the
view reads.

Following the rename of another relation is open, and no fix was built. The literal would have to be a dependency, but
dependencies are also the relations whose privileges and versions a read of the view needs.

## Test

`SqlDifferenceTest`: two tests of `regclassLiteral` pass, and `regclassLiteralFollowsARenameOfAnyTable` is expected to fail.

## Cost

None.
