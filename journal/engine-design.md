# Let any one driver complete a task, and pack all keys the same way

## Problem and evidence

Month-end has both extremes: 70% of its queries give a task a few rows or a few thousand, and 2% join or group millions.
Reserved threads outnumber cores, so a driver can be without a core for a long time. Data can also be larger than memory.

## Options

The rejected options were not built; their costs are estimates.

| Question | Chosen | Rejected |
|---|---|---|
| Barriers between pipelines | A driver joins whichever step is open, and the last to leave starts the next | All N drivers at each barrier: a task would wait for drivers that have no core and no work |
| Keys | One table: 64-bit codes, adaptive bit packing, then an array or a hash table | One table per key type and arity: more code, and more for each JVM to compile |
| Dense join keys | Rank in a bitmap: 2 bits per value of the range | An array of row indexes: 32 bits per value, 16 MB for 4 million ids, at any worker count |
| Aggregate state | Ordinary columns, reused for partial steps, merges, spills and window frames | A serialized state for each function |
| Large window partitions | Pages on disk under one evaluator and a segment tree | A streaming evaluator for some frames beside an in-memory one |
| Skewed spilled joins | Chunks of the build partition, with probe flags on disk | Partitioning again, which cannot split one key |

## Scaling

`OperatorBenchmark`, best of three, CPU ns per input row on one driver, with ParallelGC and huge pages. The machine (32
virtual cores, AMD EPYC) had a load average near 190, so the figures are high and noisy. Collector time is not included.

| CPU ns per row | 1M rows | 10M rows | 1M rows in 16 MiB | 10M rows in 16 MiB |
|---|---|---|---|---|
| input only | 2.6 | 2.0 | 2.3 | 2.0 |
| filter | 4.5 | 4.1 | 4.2 | 3.9 |
| top 100 | 4.7 | 2.9 | 4.3 | 2.7 |
| aggregate, 1,024 groups | 6.4 | 4.0 | 5.5 | 3.8 |
| aggregate, unique dense key | 30.3 | 45.6 | 34.9 | 49.0 |
| aggregate, unique sparse key | 83.5 | 95.7 | 58.7 | 136.4 |
| count distinct | 46.5 | 59.1 | 74.6 | 118.0 |
| self-join, dense key | 33.4 | 48.2 | 100.6 | 119.5 |
| self-join, sparse key | 143.9 | 132.2 | 142.4 | 164.7 |
| sort | 73.4 | 81.5 | 91.6 | 156.7 |
| rank, 1,024 partitions | 66.4 | 85.2 | 104.7 | 171.8 |
| running sum, one partition | 250.7 | 256.4 | 311.5 | 389.6 |

In memory, ten times the rows cost at most 15 times the time. In 16 MiB they cost up to 23 times, probably because the
larger input needs more partitioning or merging.

## Spilling

TPC-H at scale factor 10 gives DuckDB's 22 answers on 4 workers with 256 MB of query memory and a 544 MB heap. The first
version also did with `thread_limit = 2` (640 MB heap). It found no defect, so ten harder queries over the same tables and
month-end with 64 MB per worker were tried:

| Failure | Cause | Change | Afterwards |
|---|---|---|---|
| A window over 60 million rows exceeded 90 s | 16 drivers each took a spilled partition and spilled it again | Only as many drivers as fit in memory; merge runs by radix sort, not by heap (not measured apart) | 7.6 s |
| `NOT IN` failed with 53200 | One byte of flags per probe row | Flags go to disk | Right, 14 s |
| 92 and 90 of 6,000 queries failed; those inspected had 53200 | Structures under 1 MiB had to overdraw the pool | They spill if the overdraft is refused | 6,000 right, but in 140 s |

Workers no longer use `-XX:+ExitOnOutOfMemoryError`. `repeat(l_comment, 1000000)` exhausts the heap inside one batch; the
query now gets 53200 and all workers stay up.

## Decision

Keep the chosen column. Its costs: one driver indexes the keys of most join tables and one emits a sort; runtime filters stop at exchanges;
and under memory pressure all queries spill a little at once, where running fewer at a time would probably be faster.

## Wrong guesses

- "TPC-H at 256 MB tests spilling." It passed at the first attempt with all three defects above present.
- "A forced minimum reservation guarantees progress." It guarantees errors when hundreds of drivers force it together.
