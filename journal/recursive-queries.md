# Run a recursive query under one grant

## Problem and evidence

A resource vector is fixed before a query starts, and the number of iterations of `WITH RECURSIVE` is unknown until it
ends. Stages form a tree, and an exchange can be read only once.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Consequence |
| --- | --- |
| One ticket for each iteration | The query queues once per level, and its levels read different catalog versions. |
| Cyclic exchanges between workers | Scales with wide levels, but needs termination detection and a round trip per level. |
| Iterate in one task, and gather the other inputs once | The vector is that of an ordinary plan. One thread runs the iterations. |

## Decision

Iterate in one task. The planner gives the work table a huge row estimate, so that joins build on the other side, and the
engine keeps those hash tables. A correlated recursion runs once for all outer values, which become work table columns.

Single runs on a heavily loaded 32-core machine, with 3 workers of 256 MB:

| Query | Time (s) |
| --- | --- |
| A counter, 100,000 and 1,000,000 iterations | 0.65 and 1.7 |
| A linked list in a table, 10,000 and 100,000 iterations | 0.59 and 0.87 |
| A binary tree of 4 million integer rows, 22 iterations | 6.2 |
| The same tree with 96 bytes of text per row, which exceeds the worker's memory | 46 |

A join that spills is partitioned again in each iteration. Deep recursions over tables larger than one worker's memory
would justify cyclic exchanges.
