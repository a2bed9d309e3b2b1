# KC2: Concurrent DISTINCTs of long strings exhausted a heap (open, not reproduced)

## Found by

`NoisyNeighborTest` for 0.4.0, in one of several runs (also KQ1).

## Symptom

Concurrent `DISTINCT`s of 200 KB strings exhausted a worker heap of 1 GiB, which failed one of them with 53200. In another run,
collections delayed another team by 1.6 s.

## Cause

Unknown. The guess that `StringTable` doubles its array before the aggregation reserves it is wrong: `GroupTable` reserves twice
its size after each batch.

The test of that guess found another gap. `MemoizingNode` reserved its results only after a whole batch, and then copied them
without a reservation, which left up to 29 MiB uncounted. That needs a function of one column, which the original query lacks.

## Fix

The memo now reserves after each result, and returns oversized results as a dictionary. At most 5 MiB are then uncounted.

The original query, over 4,000 distinct strings of 200 KB, ran 10 and then 30 times at once on two workers with 512 MB and heaps
of 1 GiB. All 40 were correct, and no worker logged an `OutOfMemoryError`. The delay of other teams was not measured.

## Test

`MemoryAccountingTest.reservesLongGroupKeysBeforeAllocatingThem` compares the live heap with the reservations of one driver at
each request, for 140 MB of keys. It failed without the memo's fix. It does not see the old array during a copy. No test shows
the original symptom; the overload "long keys" of `NoisyNeighborTest` runs the query.

## Cost

One more sum for each miss of a memo.
