# NB4: smaller differences in sequences, functions and indexes

## Found by

The independent test of the fixes of sequences and stored SQL.

## Symptom

One row with two `nextval` calls and `currval` got 0A000. A function with `SET search_path` did not find temporary names. A name in parentheses or `CAST` was not bound, `lastval` ignored `setval`,
an index had no `regclass` and could not be renamed, and a renamed function lost its qualified parameters.

## Cause

`SequenceCallOrder` counted calls and not rows, `PathFunctions` omitted the temporary schema, and the others were not implemented.

## Fix

A statement whose tree has one row is exempt from the check, and the temporary schema is searched last. The others are implemented, except for the renamed function, which stays open.

Two observations were not examined: a restored copy of a materialized view has the original's index name, and `ADD COLUMN` on a sequence's table gives 40001 to an open insert that uses the sequence.

## Options that failed

On paper: replacing the qualifier in the function's text would also replace a table alias of that name.

## Test

`SequenceTest.oneRowMayTakeSeveralValuesAndReadTheLast`, `lastvalFollowsSetval` and `defaultStaysBoundToItsSequence`; `SequenceReferenceTest.functionWithASearchPathFindsATemporarySequence`;
`StoredSqlIdentityTest.findsTheIndexOfAMaterializedViewByName`, and the expected failure `renamedFunctionKeepsItsQualifiedParameter`.

## Cost

None.
