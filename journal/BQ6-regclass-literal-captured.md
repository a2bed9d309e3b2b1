# BQ6: a later table captured a view's regclass literal (partly open)

## Found by

A review of the fix of [KQ22](KQ22-regclass-literal-of-view.md).

## Symptom

A view was created with `search_path = archive, sales` and `'orders'::regclass` for `sales.orders`. Once `archive.orders` existed, it named that table.

## Cause

For each schema in turn, the lookup tried the dependencies and then the catalog.

## Fix

It tries the dependencies in all schemas first. A rename adds no dependency that could capture another of the view's names.

Still open if the view also reads the table with its schema ([CD3](CD3-dependency-captures-regclass-literal.md)): the stored view then equals
an older one whose literal names the other table. Qualifying the literal in the stored text would fix new views, and is untried.

## Test

`ViewTextTest.laterTableInTheSearchPathCapturesNoName` failed without the fix.
`laterTableCapturesNoLiteralOfATableThatIsReadWithItsSchema` is expected to fail.

## Cost

None.
