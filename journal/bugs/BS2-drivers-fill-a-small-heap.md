# BS2: the drivers of concurrent queries filled a small heap

## Found by

Concurrent queries with two `count(DISTINCT)`, on two workers with 64 MB of query memory and 160 MiB of heap.

## Symptom

Of 24 queries, 8 failed with 53200 "Java heap space", the others did not end in 30 s, and a network thread ran out of heap.
Eight queries at once succeeded.

## Cause

The first 1 MiB of each driver is [not counted](../engine-memory.md), and only `--threads` limited the drivers. The worker had 150.

## Fix

`DriverLimit` stops tasks from gaining drivers at one driver per 4 MiB of heap. That was enough for 24 queries, but the first
drivers of 96 still filled the heap. Above one per 2 MiB, a busy driver without output therefore reserves query memory, which requeues some queries.

| Drivers that reserve | 96 such queries | 120 queries that stream their rows |
|---|---|---|
| All busy ones | Succeeded in 40 s | 19 got 53200, which none had before |
| Those that have spilled | 4 had ended after 100 s, on cores shared with another test | Succeeded |
| Busy ones without output (chosen) | Succeeded in 34 s | Succeeded |

Those runs had four cores. On 32, the 96 queries still stalled, and some ran out of heap. Up to 80 drivers needed no reservation, and 70 of them
beside a full pool kept 114 MB alive, more than the old generation. 24 MB were descriptors of 420,000 tiny pages: an operator that is refused
memory flushes the buffers of all 128 partitions.

Above one driver per 4 MiB of heap, a query therefore reserves 8 MiB at a task's first spill, which its operators may use. That limits how many
spill at once, and gives them room for larger pages.

| Reservation at a spill | 96 queries on 32 cores | Spilling queries that stream their rows, 100 at once |
|---|---|---|
| None | In four runs, one succeeded. The others had 0, 4 and 31 results after 31 to 50 s. | Succeeded |
| 4 MiB that operators cannot use | 58 had ended after 50 s | Not run |
| 8 MiB, from the whole overdraft | Succeeded | 4 of 300 got 53200 |
| 8 MiB, refused earlier for a team above its share (chosen) | Succeeded in all runs, in 19 to 44 s | Succeeded |

The 96 queries take 50 to 60 s on two cores. Descriptors and the buffers of drivers remain uncounted: with 240 queries, all succeeded,
but 146 of a worker's 158 MiB were briefly alive.

## Test

`SpaceShortageTest.finishesQueriesWhoseDriversExceedTheHeap` failed without `DriverLimit`. The workload of `finishesQueriesWhoseFirstDriversExceedTheHeap`
failed on 32 cores without the reservation at a spill. No test has 240 queries, because their 100 to 120 s are too close to the clients' timeout.
`MemoryPoolTest` covers the accounting. `MemoryAccountingTest.countsTheBuffersOfManyDrivers` shows what stays uncounted, and is expected to fail.

## Cost

With less than 4 MiB of heap per thread, a busy worker runs fewer drivers per task, and requeues more spilling queries. With less than 2 MiB it
requeues others too. A query that cannot be repeated, such as a large `COPY`, is then more likely to get 53200.
