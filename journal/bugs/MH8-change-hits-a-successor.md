# MH8, MF9, MF3, MF4, MH1, MF2: a change committed against a state that its statement never saw

## Found by

The independent tests of history, functions and materialized views. A reading of the code added `CREATE SNAPSHOT … FOR SCHEMA`.

## Symptom, cause and fix

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| MH8, MF9 | An open `DROP SNAPSHOT` or `DROP LOCATION` dropped a successor | The change had only a name | `RequireSnapshot` and `RequireLocation`; also `RequireWorker` for `DROP NODE` and a drain |
| | An open `CREATE SNAPSHOT` took a successor of its schema | Likewise | `RequireSchema` and its `USAGE` |
| MF3 | An open `PURGE` erased a table that had been undropped and given away | `EraseHistory` had no precondition | `RequireDroppedTable`. `VACUUM` and the console now derive preconditions too. |
| MF4 | An open rename undid a function's new default | The hash listed its fields by hand | `RecordHasher` covers every record component |
| | An open rename of a function committed after a new view called it. `InterleavedCatalogChangeTest` found this. | Only the statement looked for callers | `RequireDependentViews` |
| MH1 | A slow refresh over HTTP overwrote a later one | The statement recorded no read, so its guard had no version | It records the table that it writes |
| MF2 | Two restores both committed | The guard depended on a row count that included the transaction's own rows | The guard is added unless the transaction deletes a committed row |

The new preconditions and the hash apply from cluster version 2. The switches of `Preconditions` and `TableGuards` have no default.

## Options that were rejected

- A precondition with the whole definition would make the commit of `DROP SCHEMA … CASCADE` as large as its views.
- A guard on every restore would make it conflict with a feed's inserts.

## Test

`OpenTransactionTest`. `InterleavedCatalogChangeTest` now has functions and materialized views. It cannot find the drop of a successor, which equals a serial order.

## Cost

These transactions get 40001.
