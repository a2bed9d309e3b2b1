# ND1, ND2, ND3: regressions of the buffered upserts' snapshot

## Found by

The independent test of the fix of [ML5](ML5-buffered-upsert-overwrites-later-commit.md).

## Symptom and cause

- ND2: 2,000 awaited upserts beside writers of other keys took 961 tickets and did not finish in 7 minutes. Each foreign commit flushed the buffer.
- ND1: an upsert got 40001 for a commit that another coordinator had confirmed before it. The local replica did not have that commit yet.
- ND3: a swap failed transactions of 1.5 s. It did not wait for a buffer, whose write then read the old layout.

## Fix

- ND2: the buffer is flushed only if the table's write history has the hash of the next upsert's key after the snapshot. A deletion has no key there, and
  neither can the history show that an update deleted nothing else. Such commits flush the buffer at most three times in a row.
- ND1: a barrier precedes that lookup, unless the last upsert is more recent than the session's fastest barrier takes.
- ND3: from cluster version 2 the pin names its table, and `ListOpenWrites` includes it. So the pin waits for a pause of writes, and its flush does not.

## Still open (ND1)

These give a false 40001, never a missed one. After those three flushes, an upsert of a key that was deleted since the snapshot conflicts. So can one that follows
the last upsert without a delay, if another coordinator has just confirmed a commit of its key. Before finalization, ND3 remains.

## Options that were rejected

- A barrier for each upsert is a log entry: 2,000 upserts took 10.1 s, against 3.5 s in 0.6.0.
- Writing each row against the version of its reply needs a pin for each version, because a pin keeps no later files.
- Writing against the latest version misses a `DELETE` of the key.

## Test

`OpenTransactionTest`: `bufferedUpsertsShareTickets*`, `bufferedUpsert*Follow*` (one is expected to fail) and `layoutChangeWaitsForBufferedUpsert`.

## Cost

A barrier for an upsert that follows a delay, and for a session's first eight. Up to three more tickets for a transaction beside updates or deletions.
A layout change waits for buffered upserts as for other writes.
