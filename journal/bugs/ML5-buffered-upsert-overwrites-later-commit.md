# ML5: a buffered upsert overwrote a later commit

## Found by

The independent test of loads and feeds. The model of `InterleavedTransactionTest` had allowed it.

## Symptom

A transaction read 10 and upserted 11. Another added 100 and committed. The first then committed without 40001.

## Cause

The key was looked up when the buffer was stored, so the write had "read" the later commit.

## Fix

The buffer pins a `TableSnapshot` in place of its barrier. If the table's rows have changed by the grant, the write reads the pinned version, and the usual
checks find the conflict. Otherwise it runs as before. The attempt checks the write up to the latest version and advances its read version, so the pin ends with the flush.

A later upsert starts a new buffer if the table has changed, or else it would conflict with a commit that preceded it. One that follows a batch of 200 or more does not, because the JDBC
driver divides a call at 256, and concurrent feeds would divide each other's writes. That is a new false conflict, but never a missed one.
[ND2](ND2-upserts-flush-at-each-foreign-commit.md) narrowed this to changes of the upsert's key.

## Options that were rejected

- Storing the rows before each reply takes a ticket for every 256 statements, or for each one of a client that waits.
- The write history has only the row ids of deletions, so comparing key hashes would miss a `DELETE`.

## Test

`OpenTransactionTest.buffered*`, and the stricter model of `InterleavedTransactionTest`.

## Cost

One more command for each buffer, which releases the pin. On 8 shared cores of a saturated machine, `bin/feed --rows 200000 --connections 4 --seconds 12` gave 61,000 and 133,000 rows/s,
alternating with 77,000 and 139,000 for 0.6.0; the first run of each was cold. A transaction that stays idle with buffered upserts beyond `max_run_time` gets 40001 if its table has changed.
