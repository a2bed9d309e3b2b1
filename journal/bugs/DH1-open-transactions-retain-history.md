# DH1: Open transactions retain write history on a coordinator

## Found by

A test of the fix of [DA1](DA1-write-history-ends-managers.md) with many snapshots.

## Symptom

A snapshot was opened, and left open, after each `MERGE` of a million rows. The 27th `MERGE` ended a coordinator of 256 MiB.
The managers were not affected. With one snapshot, all 40 succeeded.

## Cause

An open transaction refers to the catalog version that it read, including that version's write histories of up to 64 MiB. Versions
share a history only until the managers reduce it.

## Fix

[DA2](DA2-snapshots-fill-the-heap.md) bounds the versions of snapshots, so the case above now ends with 53200 for their team. Idle `READ COMMITTED`
transactions beside one snapshot also filled the heap. They retained column statistics too, without any snapshot: 1,737 of them, each after
an insert into a table of 1,600 columns, ended a coordinator of 1 GiB.

Dropping only `Transaction.overlay` at the end of each request did not help. [EH2](EH2-idle-sessions-retain-a-version.md) also drops `overlayBase`.
These references remained:

| Holder | Reference | Now |
|---|---|---|
| An open portal or cursor | The handle's canceller and statistics, and the spool's listeners, which lead to the attempt | Dropped when the query ends |
| A transaction with changes | `TransactionCatalog`'s cache and `CatalogOverlay`'s last result | Soft references between requests |
| Buffered inserts | The context of their `RowChecker` | A soft reference |

Dropping a transaction's caches instead would apply all of its changes again for each statement, which is quadratic. Weak references would do so after each collection.

## Test

`WriteHistoryHeapTest`: `mergesIntoManyTablesBesideATransactionOfEachVersion`, `mergesIntoManyTablesBesideTransactionsWithChanges` and
`heldCursorsReleaseTheirCatalogVersions`.

## Cost

While the heap is nearly full, a transaction applies its changes again. Running and queued statements, and an unfinished `COPY`, still refer to their versions.
