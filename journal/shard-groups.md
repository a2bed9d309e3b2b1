# Join and group one group of shards at a time (removed)

## Problem and evidence

A query costs more inside the close than alone, and many drivers with large live hash tables were the suspected cause. A join, grouping or window on the distribution key can
run for a few shards at a time. Its tables are then a fraction of the task's, live for less time, and each driver builds its own. 07d5d7e4 did that, and 87e59725 extended it to spread tables.

## Measurements

[The third pass](engine-third-pass.md) has the method. Spread tables were not measured.

| | With groups | Without |
|---|---|---|
| The close on the quiet machine, median of 6 (s) | 7.82 | 7.66 |
| Its drivers' CPU time (s) | 140.5 | 137.5 |
| The same with pinned workers, medians of 3 | 8.01 and 131 | 7.80 and 126 |
| `unbilled_consignments` (CPU ms) | 123 | 119 |
| `receivables_aging` | 45 | 44 |
| The telecom close's `revenue_assurance` | 672 | 756 |
| TPC-H query 18 | 160 | 137 |
| An `IN` list of 20,000 values on 256 shards | 299 | 76 |
| A self-join in which one key has 8% of a million rows, on four threads (elapsed s) | 1.56 | 0.45 |

Each close without groups followed one with them, which slightly favors it. A group has only one driver, which explains the last row.

## Decision

434befbc removed it. One template gained 11%, the close gained nothing, and skewed keys and large expressions lost much.

The likely reason is that the [ordered join index](ordered-join-index.md) already gives the close's co-located joins their locality, and that the largest templates
use other keys than the distribution key. Try it again for co-located tables that are many times larger than the caches and have unordered keys, or to lower a join's peak memory.
