# ZF5: a backlog of small files fills a worker's heap (open)

## Found by

The independent test of the fix of [ZD1](ZD1-drain-stalls-under-writes.md). The commit rate of 0.4.0 collapses in the same way.

## Symptom

Ten sessions inserted into tables of 400 shards while a drain left one worker, with a heap of 544 MiB. Commits slowed to none,
and after about two minutes the worker ran out of heap.

## Cause

Each file takes about 570 bytes of heap, which nothing counts or limits. One thread deletes replaced files, and falls behind
writers that create thousands a second.

## Fix

Open. [ZF3](ZF3-verification-behind-deletions.md) made deletions cheaper, after which the case still failed. A worker would have
to delay or refuse writes by its file count, which was not built.

## Test

`FileBacklogTest.refusesWritesBeforeTheirFilesFillTheHeap` is expected to fail. It builds the backlog by pausing compaction,
until a worker with 96 MiB stops answering.

## Cost

None.
