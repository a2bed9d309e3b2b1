# Give DISTINCT aggregates and percentiles a partial step

## Problem and evidence

`network_activity` has four `count(DISTINCT)` over 1.7 million joined rows in 32 groups, and took 35% of the full close. 0.2.0
copied each row once per argument, with a filter column for each call, and shuffled all 6.7 million copies. One percentile sent
all columns of all rows to its group's task, and grouping sets multiplied either case again.

The figures are the CPU time of four workers for one query at a time, in milliseconds, on four cores of a shared 32-core AMD
EPYC. `full_close.py` ran at scale 1, and the statements of `bin/benchmark features` at 2 million rows. The load average rose
from about 20 to 60 between the first and the later columns, and unchanged statements varied by up to 40%, so only larger
differences mean anything. The later columns also contain unrelated changes to scans, joins and expressions.

## Roofline

An estimate: the scan and join cost about 20 ns per row, and three of the sets fit in the cache at about 5 ns each. The
consignee names are nearly all different, so each must be hashed, copied into a page, through the kernel twice, into a log,
and probed: about 80 ns. That is 115 ns per row, or 200 ms. The result is about four times that on the loaded machine. No
method has more than 8% of its profile; 2.5 million rows of seven columns still cross the exchange.

## Options

| Step | Commit | `network_activity` | Other statements |
|---|---|---|---|
| 0.2.0's operators | 77c59c2 | 2,820 | DuckDB on one thread: 1,139 |
| A partial step emits each group's distinct values. Values are numbered once, with a bitmap of groups. Percentiles count their values. | 61f14dc | 1,616 | `transit_statistics` 466 to 193, `mode` 394 to 23, `cube_with_distinct` 910 to 578. But `median` 92 to 272, `grouped_percentiles` 430 to 1,006, `grouped_count_distinct` 142 to 415. |
| Hash each dictionary entry once, and stage fewer rows | a71264a | 1,517 | |
| Strings beyond the cache go to 64 logs, deduplicated one at a time, and are merged by one driver | f6d95e8 | 942 | |
| No partial step for unique percentile values; sampled pivots; sorted sparse pairs; tables merge their sets directly | 592f20a | 755 to 834 | `median` 106 to 193, `grouped_percentiles` 420, `grouped_count_distinct` 242 to 299 |

Three later changes were compared directly with 0.2.0: two clusters of two workers on the same cores, alternating, with the least
of six runs.

| Statement | 0.2.0 | Small integers number themselves | 0.2.0 | Also: tables merge without copying or sorting, and nearly unique values carry no counts |
|---|---|---|---|---|
| `count_distinct` | 21 | 16 | | |
| `several_distinct_aggregates` | 1,051 | 1,103 | | |
| `grouped_count_distinct` | 121 | 179 | 84 to 102 | 101 to 135 |
| `median` | 70 | 109 | 56 to 72 | 69 to 94 |
| `grouped_percentiles` | 320 | 409 | 245 to 287 | 332 to 360 |

Not built:

- *Counting 128-bit hashes of strings* would shrink the exchange, but is not exact.
- *Counting an argument that is the distribution key in place, while the others are shuffled*, needs a step that is exact per task
  for some calls and partial for others. It is done only if all arguments are such keys.

## Decision

All of these changes. A set of values is treated as one more kind of mergeable state (`PartialLayout`), so flushing, spilling,
merge trees and grouping sets needed no separate code, and the planner that scanned a table once per argument is gone.

It has a cost where values rarely repeat: the last three statements take 10 to 70% more CPU time than in 0.2.0, and
`several_distinct_aggregates`, which 0.2.0 ran as separate scans, gains nothing. Those statements pay for the samples that find no
duplicates, and for one more copy of each value.

## Wrong guesses

- *Removing duplicates before the exchange is most of the gain.* It left 2.5 million of 6.7 million rows. The receiving table of
  a million strings, with three dependent cache misses per row, was then over half of the time.
- *A partial step that stops looking up values is free.* Its rows carry the other calls' empty states and a count, which made
  percentiles of unique floats two to three times as slow. The planner now omits the step if statistics show that.
- *One column per argument is good enough.* It is quadratic: 1,000 arguments ran into a timeout of 15 s. More than five calls now
  share columns, with a tag. 100 arguments over 400,000 rows take 0.4 s, and 1,000 with smaller domains 3.1 s.
- *A table can keep the driver that created it.* Another driver merges it, passed the first one's checkpoint, and so gave a core to
  a thread that was not waiting for one. Workers stalled for good. No test saw it, because the test driver's checkpoint did nothing.
  It and the scheduler now check the calling thread (7088105).
