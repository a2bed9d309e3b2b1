# Reuse the arrays that survive a young collection

## Problem and evidence

A worker's young collection copies the state of its running queries, about 400 MB in the full close, and pauses every team meanwhile. Collection was 8% of
the servers' CPU time. A close allocates about 40 GB, and five kinds of array are half of that:

| Array | % of the allocated bytes |
|---|---|
| An ordered join index, with the ids of its rows | 13 |
| Encoded pages of partitions and of unique rows | 10 |
| Strings of a `DISTINCT` set | 10 |
| A join's packed input | 9 |
| Its payload | 5 |

[The fourth pass](engine-fourth-pass.md) has the method.

## Options

| Option | Result |
|---|---|
| A larger young generation | It needs more memory, which must not grow. |
| A pool with a limit, counted as query memory | Free arrays would be live, so the old generation would grow. Not built. |
| **A pool of weak references** (89d8e3fa) | A free array is garbage that would wait in the old generation anyway. It needs no limit, no team share and no erasure. |
| The same, but a quarter of the old generation may keep free arrays through a requested full collection (ad67a119, removed by b74f59b0) | See below. |

On the quiet machine, six clusters switched the pool off for their third close. Cells are the CPU seconds of all workers' collectors.

| Close | Pool | Collection |
|---|---|---|
| 2 | On | 19, 13, 14, 15, 13, 13 |
| 3 | Off | 21, 18, 17, 19, 18, 20 |
| 4 | On | 13, 15, 13, 15, 13, 13 |

The pool thus saves about 5 of 18 s, or 2.5% of the servers' time. Single closes on one worker of the loaded machine:

| Free arrays kept through a full collection | Promoted (GB) | Young and full pauses (ms) | Collector (CPU s) | Heap (MB) |
|---|---|---|---|---|
| None | 10.5 | 625 and 509 | 6.0 | 2,952 |
| Up to a quarter of the old generation | 6.7 | 566 and 586 | 4.2 | 3,366 |
| Up to a third | 5.1 | 586 and 745 | 4.1 | 3,198 |

## Decision

Weak references alone. A full collection empties the pool seven to eleven times in a close, so about half of the requests get a new array. Keeping arrays saved CPU time,
but no pause time, and it enlarged the heap.

The pauses remain: a flood of giants still raises other teams' p99 to over 100 ms on 8 cores, [as without the pool](engine-fourth-pass.md). A full collection takes about 70 ms.

The danger is an array that is used after it was recycled, or read before it is written. With assertions enabled, recycling overwrites it, so all engine tests check that.

## Wrong guesses

- *A size class may be a power of two.* With its header, such an array takes one more region of G1. `MemoryAccountingTest` found 69 MB that no reservation covered.
- *The first measurement shows that the pool gains nothing.* That worker was [boxing vectors](jvm-options.md#boxed-vectors), which made 57% of its allocations.
