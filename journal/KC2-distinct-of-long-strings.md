# KC2: Concurrent DISTINCTs of long strings exhausted a heap (open, not reproduced)

## Found by

`NoisyNeighborTest` for 0.4.0, in one of several runs (also KQ1).

## Symptom

Concurrent `DISTINCT`s of 200 KB strings exhausted a worker heap of 1 GiB, which failed one of them with 53200. In another
run, collections delayed another team by 1.6 s.

## Cause

Unknown. A guess from reading is that `StringTable` doubles its one array before the aggregation reserves the new size. No
heap dump exists.

## Fix

None. The same query, over 4,000 distinct strings of 200 KB, ran 10 and then 30 times at once on two workers with 512 MB
and heaps of 1 GiB. All 40 were correct, and no worker logged an `OutOfMemoryError`. The delay of other teams was not
measured.

## Test

No test shows it. The overload "long keys" of `NoisyNeighborTest` runs the query.

## Cost

None.
