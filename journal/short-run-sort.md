# Sort short runs by counting, and avoid sorts for windows

## Problem and evidence

Most window partitions, and most ties of a first sort key, have a few rows. 0.3.0 [sorted each by insertion](sorts-and-windows.md), which mispredicts a branch for almost
every row. A window without an order still shuffled and sorted its rows, and each operator above a window partitioned them again.
[The roofline entry](operator-roofline.md) has the method.

## Options

A microbenchmark sorted 38,000 rows by a partition key and a time:

| Rows per partition | 2 | 20 | 500 |
|---|---|---|---|
| Least significant digits first, then insertion (ns per row) | 33 | 43 | 25 |
| One pass by the leading digit, then each row counts its smaller neighbors with vector instructions | 9 | 19 | 8 |
| The same two with 256-bit vectors | 27 and 11 | 33 and 26 | 19 and 20 |

| Change | Statement | Before | After | Compared builds |
|---|---|---|---|---|
| That sort | `depot_transfer_times` | 517 | 452 | 8aad270d and its parent |
| | A running sum by the distribution key | 239 | 243 | 8aad270d and its parent |
| Whole partitions are aggregated by hash | `partition_total` | 177 | 129 | 0.3.0, 73be4686 |
| Their rows stay in place, and are joined with the totals | `partition_total` | 224 | 55 | 0.3.0, d9f86ab9 |
| Operators above a window run by segment | Sessions: two windows and a grouping | 0.63 of 0.3.0 | 0.55 | 73be4686, 76f5644a |
| No rank limit for partitions of about two rows | The latest of 6 million rows for 3 million keys | 875 | 573 | 0.3.0, 73be4686 |
| Short frames read their rows directly | Moving `stddev` | 515 | 406 | 0.3.0, d9f86ab9 |
| Six frames share one read of the segment tree | Running sum of quotients | 812 | 396 | Sequential |
| A top-N compares whole strings with its threshold | `top_n_by_text` | 166 | 49 | 0.3.0, 76f5644a |
| It compares every key by column | Two leading keys with few values | 387 | 34 | Sequential |

## Decision

All of them. The join needs at least 100,000 rows, and six for each total and task. It also keeps a window over all rows from sending them to one worker.

A sorted window without partitions still runs on one driver.

## Wrong guesses

- *The sort dominates a window.* It became three times as fast, and `depot_transfer_times` gained 13%.
- *Moments are slow in a moving frame because each state is an object.* In one array they were no faster. The cost was about twelve merges per row, each with its divisions.
