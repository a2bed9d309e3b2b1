# BS2: the drivers of concurrent queries filled a small heap (partly open)

## Found by

Concurrent queries with two `count(DISTINCT)`, on two workers with 64 MB of query memory and 160 MiB of heap.

## Symptom

Of 24 queries, 8 failed with 53200 "Java heap space", the others did not end in 30 s, and a network thread ran out of heap.
Eight queries at once succeeded.

## Cause

The first 1 MiB of each driver is [not counted](engine-memory.md), and only `--threads` limited the drivers. The worker had 150.

## Fix

`DriverLimit` stops tasks from gaining drivers at one driver per 4 MiB of heap. That was enough for 24 queries, but the first
drivers of 96 still filled the heap. Above one per 2 MiB, a busy driver without output therefore reserves query memory, which requeues some queries.

| Drivers that reserve | 96 such queries | 120 queries that stream their rows |
|---|---|---|
| All busy ones | Succeeded in 40 s | 19 got 53200, which none had before |
| Those that have spilled | 4 had ended after 100 s, on cores shared with another test | Succeeded |
| Busy ones without output (chosen) | Succeeded in 34 s | Succeeded |

Those runs had four cores. On 32, the 96 queries stall: 26 had ended after 70 s, one ran out of heap, and workers missed keep-alives. A worker then
held 650,000 descriptors of spilled pages, about 40 MB that nothing counts. The reservations probably make operators spill tiny pages. No fix was built for that.

## Test

`SpaceShortageTest.finishesQueriesWhoseDriversExceedTheHeap` failed without the fix. `finishesQueriesWhoseFirstDriversExceedTheHeap` is expected
to fail. It has 240 queries, because the outcome for 96 depends on the core count.

## Cost

With less than 4 MiB of heap per thread, a busy worker runs fewer drivers per task. With less than 2 MiB it requeues more queries,
and one that cannot be repeated, such as a large `COPY`, is then more likely to get 53200.
