# Find ordered join keys without a hash

## Problem and evidence

Large hash tables were 14% of the workers' time in the full close: about 30 ns to insert a row and 22 to probe, mostly in cache misses and mispredicted branches.
Their keys are sparse ids that follow the time, alone or beside a distribution key, so a batch needs only a small part of the key range.
[The third pass](engine-third-pass.md) has the method.

## Options

Cells are CPU time in ms, with the same build's hash table in parentheses.

| Option | `unbilled_consignments` | `receivables_aging` | `underpriced_accounts` | `missing_delivery_scans` |
|---|---|---|---|---|
| A bitmap of the key's upper bits, with keys and payload in the order of its ranks | 149 (146) | 45 (49) | 832 (711) | 455 (450) |
| The rank indexes an array of ids, and keys and payload keep the input's order (75e4995a) | 112 (122) | 38 (42) | 620 (615) | 394 (411) |
| The same without prefetching that array | 119 | 38 | 627 | 416 |
| The coarsest cells that keep a sample's ids apart (27c62415), with the last two on [one worker](consolidated-plans.md) | 108 (125) | 38 (47) | 473 (525) | 280 (333) |
| That build with 16 to 32 cells for each row | 118 | 39 | 533 | 309 |

## Decision

The fourth option. It applies if a sample of adjacent rows covers a small part of the column's range. Keys that share a cell go to a hash table, and
if an eighth do, the whole index is a hash table after all. The bitmap is also the runtime filter, and the other columns of a composite key get none.

A build side now also merges the dictionaries of its row groups, and a stored result keeps their codes (2b785131). That took `underpriced_accounts` from 572 to 473 ms, and
`unbilled_consignments`, which emits a third of its build rows, from 104 to 108.

## Wrong guesses

- *Key order is the best order for the payload.* Two co-located tables are both sorted by time and then by the distribution key, so the input's order is already nearly that of the probes.
  In key order, each shard swept the whole table and used each cache line about once.
- *A window of 60 days fits in the L2 cache.* With 32 cells for each row, the bitmap alone took 8 bytes per row.
