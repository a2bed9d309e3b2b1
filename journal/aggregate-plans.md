# Move and group fewer rows for aggregates

## Problem and evidence

[The operators' profile is flat](engine-fifth-pass.md), so 60 statements in the style of other closes were read for work that their answers do not need.

- The branches of a `UNION ALL` with another shard count were shuffled whole, before an aggregate or a top-N reduced them.
- A partial step ran although one of several keys was nearly unique. A task on a large cluster has about 50,000 rows, so its sample of 16,000 groups is a third of them.
- Groups by account and day were shuffled by both keys, and again for a window by account.
- A large `ROLLUP` shuffled one row for each finest group and set. The estimate took the sets' groups to be equally large.

## Options

Cells are the CPU milliseconds of a query in the three thirds of a run, with 16 workers. Both planners ran at the same time, as [the other entry](engine-fifth-pass.md#method) describes. The freight tables had scale 0.16, and those of TPC-DS 0.5.
All four changes were on together, and each statement is listed under the one that it was written for. Those of TPC-DS were assigned by their text.

| Change | Statement | Before | After |
|---|---|---|---|
| Each shard count's branches get their own partial step or top-N | Balances of 3,200 accounts from three tables | 37 / 37 / 36 | 16 / 16 / 16 |
| | Monthly totals from four tables | 60 / 61 / 59 | 46 / 43 / 41 |
| | Top 10 of two tables | 15 / 16 / 14 | 11 / 12 / 10 |
| No partial step if one key is nearly unique, also under `lower` | `top_consignees` | 126 / 96 / 101 | 84 / 86 / 88 |
| States are shuffled by one key if that divides them evenly | A moving average of daily sums by account | 170 / 166 / 158 | 153 / 145 / 138 |
| | Runs of consecutive days by account | 121 / 126 / 115 | 104 / 108 / 97 |
| | TPC-DS q47 | 114 / 108 / 109 | 89 / 86 / 90 |
| States of grouping sets are estimated set by set | A `ROLLUP` of three keys | 140 / 125 / 121 | 120 / 123 / 116 |
| | TPC-DS q67 | 346 / 346 / 355 | 281 / 241 / 267 |

Eight of the 103 statements derived from TPC-DS got another plan, at 0.75 to 1.01 times the CPU time, and one of TPC-H's 22, at 1.02. No template of the telecom close did.
Four busy workers gain nothing from the second and third change, because [consolidation](consolidated-plans.md) already removes those steps.

## Decision

All four. A union below a join or a window still moves its smaller branches whole. Avoiding that needs stages whose scans have different shard counts.

## Wrong guesses

- *Rows with one value of a key are spread over the tasks at random.* After a shuffle join, the columns of a dimension are not. With 7dd9cd5d, TPC-DS q4, q11 and q74 lost partial steps that removed 93% of the rows in q74,
  and took 24 to 40% more time. Since 48445141, one of several keys counts only if it is from the largest table and has at most five rows for each value.
- *A partial step for each branch never costs more than one for all.* For nearly unique groups on four busy workers it cost 16% more, probably because consolidation cannot merge it with the final step. The estimate must now show that it removes 30% of the rows.
