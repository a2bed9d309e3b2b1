# Make hash partitions and text keys cheaper

## Problem and evidence

In a profile of the whole close under concurrency, writing hash partitions took 27% of the workers' time and hashing strings
8%. Each writer staged 2,048 rows for each of 32 partitions, in buffers that grew by doubling, and a dictionary of more than 1,024
entries was expanded to strings.

The figures are the CPU time of four workers for one query at a time, in milliseconds, on four cores of a shared 32-core AMD
EPYC. `full_close.py` ran at scale 1, and the statements of `bin/benchmark features` at 2 million rows. The load average rose
from about 20 to 60 between the first and the later columns, and unchanged statements varied by up to 40%, so only larger
differences mean anything. The later columns also contain unrelated changes to scans, joins and expressions.

## Options

| Change | Commit | Statement | Before | After |
|---|---|---|---|---|
| Pages of 512 rows in presized buffers; dictionary text as codes; one hash per dictionary entry; a string hash without a branch on the length; tables sized from the previous partition. Measured together. | a71264a | `top_consignees` | 1,014 | 876 |
| | | `depot_transfer_times` | 1,419 | 1,202 |
| | | `underpriced_accounts` | 1,944 | 1,650 |
| Statistical moments summed per batch around one value of each group, without a division per row | a71264a | `transit_statistics` | 193 | 126 |
| One lookup for each run of equal keys | f6d95e8 | Three aggregates of 6 million rows by the distribution key | 134 | 121 |
| A partial step clears and reuses its table after a flush | 592f20a | `group_by_uuid` | 412 to 499 | 326 |

Each gain is within the noise of one pair of measurements, though all have the same sign. Alternating with 0.2.0 on two
workers showed none for strings without a dictionary: `group_by_uuid` took 319 against 306, and `group_by_text` 608 against 568.

## What remains

Grouping by nearly unique strings still costs about 300 to 500 ns per row on the loaded machine, against an estimated 80 for one
exchange and one cached lookup. `group_by_text`, `group_by_uuid`, `distinct` and `text_minimum` take 2.5 to 3 times DuckDB's time
on one thread. Such a string is hashed three times and copied at least six: into a channel, a page, the socket, a partition's
buffer, its page, and the table. The next steps would be to send the hash with the row, and to let the sender divide each page by the
receiver's partitions, so that the receiver files pages without decoding them.

`min` and `max` of text still keep one array per group.
