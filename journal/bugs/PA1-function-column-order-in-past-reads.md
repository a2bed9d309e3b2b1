# PA1, PA2, PA5: functions had wrong columns in a past read

## Found by

The independent test of the fix of [NE5](NE5-function-asterisk-has-present-order.md).

## Symptom

Any `gangway.snapshot` undid a function's deliberate swap of two columns (PA1). A function that was written after a rename got the old name from `*`, so the new one
bound to a parameter (PA2). Nested `TABLE` and `SETOF` functions swapped the values of a replaced column (PA5).

## Cause

NE5's fix gave `TABLE` functions the past order and `SETOF` functions the present one, and joined them by position. It then matched asterisks by name, without evidence that
anything had moved. It compared column ids, which a rename keeps.

## Fix

Each function has one order for each table: the past one if the table had the same column names when it was defined. That now includes `SETOF table`, whose result `PastRead`
converts to the order of each caller, like the table itself. Positions decide, unless a column has moved and the two sides may have different orders: a view or callee that is newer than
the function, a function of 0.6.0, or the inputs of a set operation. `PastColumnOrder` then reorders only if the names have exactly the table's past and present orders, and otherwise gives 55000.

## Options that failed

On paper: the present order everywhere restores NE5. Reordering only the result misses set operations and column aliases.

## Test

`PastDefinitionTest.snapshotKeepsThePositionsOfAnUnchangedAsterisk`, `laterFunctionReadsARenamedColumnUnderItsPresentName`, `nestedFunctionsKeepTheirColumnsAfterOneWasReplaced` and
`laterCallerOfASetFunctionFailsOnlyIfItNeedsALaterColumn`; `StoredSqlIdentityTest.functionOfClusterVersion1ReadsASnapshotOnlyByItsDeclaredNames`.

## Cost

55000 in the ambiguous cases. A view has no history of its definition, so if a recreated one has exactly the declared names, they count, even for a function that once swapped them.
