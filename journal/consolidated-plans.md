# Run a shuffle's stages on one worker when a small cluster is busy

## Problem and evidence

Routing, encoding, sending and decoding rows was 24 to 35% of the five largest templates of the full close, and on a cluster of one worker they cost 25 to 48% less.
With three replicas on four workers, each worker holds three quarters of every table. While all cores are busy, spreading one query over them shortens nothing.
[The third pass](engine-third-pass.md) has the method.

## Options

| CPU time in ms | Shuffled among four workers | Consolidated (a972299e) |
|---|---|---|
| `network_activity` | 395 | 214 |
| `top_consignees` | 535 | 317 |
| `underpriced_accounts` | 756 | 507 |
| `depot_transfer_times` | 524 | 375 |
| `missing_delivery_scans` | 354 | 189 |
| The whole close on the quiet machine, in the drivers | 150 to 164 s | 129 to 151 s |

## Decision

`PlanConsolidator` moves the stages around a plan's large exchanges to one worker, where they are fused. The shards that this worker lacks are scanned elsewhere and sent to it.
That lengthens a query on an idle cluster, so it needs a backlog at least as long as the query's work for each core of that worker, which may be 500 ms at most. The worker must hold
half of the rows, the removed exchanges must be 5% of the work and at most 512 MiB, and the remaining transfers at most 60% of them. Writes are never consolidated.

**A large cluster gains nothing**, because no worker holds half of a table that is spread over more than six workers.

## Wrong guesses

- *The same rows need the same memory wherever they are.* Sixteen consolidated joins at a time on a worker with 1.5 GB spilled. The
  estimate for a large join on one integer was then tightened to what its table takes.
- *One worker needs no new code in the engine.* It exposed [a quadratic case](unique-keys.md#a-cliff-on-the-way) of `DISTINCT` strings that the shuffle had hidden.
