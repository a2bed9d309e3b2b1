# MA3: a function with a large literal ended a coordinator

## Found by

The independent test of access control and limits.

## Symptom

One query that called a function with a literal of 1 MB 2,500 times exhausted the coordinator's heap.

## Cause

Each call parsed the body again, and `SizeLimits` counted a literal of any length as one node. Views and defaults had the same gap.

## Fix

`SizeLimits.countText` counts each analysis of a stored text by its length, before the parse. That reserves the team's memory, and 64 Mi characters give 54001.
A large string or array that is repeated as an argument also counts by its size, and so does each further use of a large parameter when it is bound. `CREATE FUNCTION` validates under the team's memory limit.

## Options that failed

Sharing one syntax tree among the calls would give their volatile calls one id, and the plan would still copy each literal.

## Test

`OldDefinitionTest.limitsTheStoredTextThatOneStatementExpands` and `StoredQueryTest.countsALargeArgumentForEachUse`

## Cost

None measured.
