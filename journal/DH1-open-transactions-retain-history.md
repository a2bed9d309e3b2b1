# DH1: Open transactions retain write history on a coordinator (open)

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
transactions beside one snapshot still fill the heap. They also retain column statistics, without any snapshot: 1,737 of them, each after
an insert into a table of 1,600 columns, ended a coordinator of 1 GiB.

One attempt failed: dropping `Transaction.overlay` at the end of each request left the test failing, so the session has a further reference to its
last version. It was not identified. Keeping the histories outside `Table` would change the stored format.

## Test

`WriteHistoryHeapTest.mergesIntoManyTablesBesideATransactionOfEachVersion` is expected to fail.

## Cost

None.
