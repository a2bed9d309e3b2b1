# Keep the vector as small as the work

## Problem and evidence

A grant holds its threads until the query ends, and a team has 48 per worker. One thread per core for each stage would
let a two-stage query on 16-core workers reserve 32 of them, even for a lookup that runs for microseconds.

## Options

Threads reserved on the busiest worker by a scan with a final aggregation. The first two rows are arithmetic; the last is
the formula in `Costs`.

| Option | Lookup | 8 ms of work per worker | 500 ms per worker |
| --- | --- | --- | --- |
| One thread per core, all stages at once | 32 | 32 | 32 |
| One thread per stage, all stages at once | 2 | 2 | 2 |
| √(work / 3 ms) threads, and small exchanges cross phases | 1 | 2 | 13 |

## Decision

The square root minimizes `work / threads + 3 ms × threads`. The 3 ms is an estimate of a thread's start, its private
hash tables and the reservation that it denies to other queries. A sweep of that constant under month-end load would
confirm or reverse it.

An exchange of up to 1 MiB per receiver is buffered, so the final stage reuses the scan's thread. The same mechanism
lowers any plan: with a limit of 1, every stage has its own phase. 53400 can therefore occur only for a limit below 1.

A tiny stage takes a greedy set cover of its shards' replicas. With 3 replicas on 4 workers, a four-key lookup needs at
most two workers, and with one it is a single task without an exchange. A large stage is balanced by augmenting paths,
because with one shard per worker any greedy collision doubles the stage's duration. `large-clusters.md` covers the
later choice by load.
