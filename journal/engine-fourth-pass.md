# Find the close's idle quarter, and remove some slow paths

## Problem and evidence

After [the third pass](engine-third-pass.md), the servers used three quarters of the core-seconds of a full close, and nobody knew where the rest went. Two kinds of statement had also become slower than in 0.5.0.

*The quiet machine* is a 32-core AMD EPYC with the default cluster, `full_close.py` at scale 1, 3,000 clients and no result cache. *The loaded machine* is 8 cores of a Xeon at load averages of 20 to 115, where equal
builds differ by up to 15%. A time from there is the least CPU time of 4 to 20 runs, in ms, on one worker with one thread. That is how a query runs in a close: [consolidated](consolidated-plans.md), and
[on one thread](vectors-under-load.md). One worker needed 78 s for the whole close, and four needed 85.

**This pass saved a quarter of the collector's time and 40% of one template's, and nothing else that a close shows. Six times DuckDB's speed is as far away as before.** On the quiet machine,
warm closes took 7.0 to 8.1 s with a p99 of 4.4 to 4.9 s, but those were the fourth to sixth of their clusters, and no build without these changes ran beside them. On the loaded machine, 0d38a7c2 alternated
with itself without them, on four workers. Cells are second closes, and every answer was right.

| | Without | With |
|---|---|---|
| Workers without collector and compilers (CPU s) | 94 / 107 / 84 | 95 / 101 / 83 |
| Of which `missing_delivery_scans` | 8.7 / 9.4 / 6.9 | 5.2 / 4.9 / 4.1 |
| Of which `network_activity` | 10.4 / 12.4 / 9.5 | 11.6 / 13.0 / 10.4 |
| Collector (CPU s) | 8 / 8 / 7 | 6 / 6 / 6 |
| A worker's greatest anonymous memory (MB) | 2,692 / 2,554 / 2,440 | 2,533 / 2,514 / 2,699 |
| p99 of other teams' lookups (ms) | 11 / 34 / 11 | 10 / 9 / 12 |
| The same while one team runs giants on 100 connections | 129 / 163 / 105 | 111 / 115 / 174 |

`network_activity` was 5 to 12% slower in all three pairs, and templates that no change touches 0 to 8%. A pooled array may be colder than a new one; that was not followed up.

## Where the cores are

Busy cores in sixteenths of a sixth close of 7.3 s on the quiet machine, with seed 41873. Five other clusters gave the same picture.

| Sixteenth | 1 | 2 | 3 | 4 | 6 | 8 | 10 | 12 | 14 | 15 | 16 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Workers | 13 | 12 | 19 | 21 | 23 | 21 | 25 | 27 | 26 | 24 | 15 |
| Coordinators and managers | 6 | 7 | 6 | 4 | 4 | 3 | 2 | 1 | 1 | 1 | 1 |
| The client | 10 | 6 | 2 | 1 | 1 | 3 | 1 | 0 | 1 | 2 | 0 |
| Idle | 3 | 5 | 5 | 4 | 4 | 4 | 4 | 3 | 3 | 4 | 16 |

- **The client takes 7%**, mostly while its JVM compiles in the first second.
- **The tail costs 3 to 7%.** The last queries are giants of about 0.6 s on one thread, which their vectors fixed seconds earlier.
- **About four cores idle all the time**, with over 300 queries admitted. On the loaded machine a worker had all eight drivers runnable in 90% of the samples, and was collecting in 9%. Collection thus explains a part. The rest is not explained.
- **More drivers do not fill those cores.** With 12 for each worker instead of 8, about three stayed idle. The sixth close took 7.29 / 7.43 / 7.06 s against 7.26 / 7.31 / 7.45.

Six times DuckDB's speed needs about 5.3 s. Without any idle core, this close would still take 6.1.

## Each change's own gain

On the loaded machine. The tables have 3 million rows unless the close's are named.

| Change | Commit | Measured on | Before | After |
|---|---|---|---|---|
| Evenly spaced keys get an exact bitmap of their quotients | 4db4fc4f | 200,000 minutes joined with random minutes (45 in 0.5.0) | 32 | 19 |
| | | A million multiples of 1,000, joined with all integers | 57 | 18 |
| A top-N's bound filters rows in the scan, and applies to amounts | fb07ab01 | Top 100 of 16 columns | 171 | 23 |
| | | Top 20,000 of 8 columns | 143 | 118 |
| Sums of few groups in four stripes | 6dd90a8a | ns per row with 2, 6 and 32 groups, and with runs of 200 | 1.6, 0.9, 0.6, 2.2 | 0.6, 0.6, 0.6, 0.7 |
| | | `trial_balance` | 30 | 25 |
| A band from a condition that divides by a column | 86936a7c | A self-join of 190,000 rows by `abs(a - b) / a < 0.001` | 2,514 | 42 |
| Comparisons of quotients in floating point | 86936a7c | `amount / qty > price * 1.5` | 57 | 26 |
| [The array pool](array-pool.md) | 89d8e3fa | Collection in a close on the quiet machine (s) | 18 | 13 |
| Grouping returns to its table if the keys are few after all | d7cdaeba | 100,000 strings in a cycle (124 in 0.5.0) | 166 | 124 |
| | | 60,000 unique strings, and then their repeats (91 in 0.5.0) | 119 | 95 |
| Two slots of a string table are probed without a branch | b53249f5 | The same two | 124, 95 | 102, 88 |
| `DISTINCT` returns to its table too | 85ea1d5f | 50,000 strings of 46 bytes in a cycle | 182 | 120 |
| [No boxed vectors](jvm-options.md#boxed-vectors) | 4869ec76 | ns per row in an affected kernel | 50 | 1.4 |
| No shuffle of keys alone where plans are consolidated | 53cf2caa | `missing_delivery_scans` in a close (s); it takes 3.8 on one worker | 8.7 | 4.9 |
| An ordered index loads its ids before it stores them | 0d38a7c2 | `underpriced_accounts`; no visible change on the EPYC | 209 | 190 |
| Untranslated dictionary entries are selected without a branch | 08330d59 | Their share of `network_activity`, without the lookups | 3.4% | 1.6% |

The join that was reported as 2 to 2.5 times slower than in 0.5.0 was not reproduced: six joins on evenly spaced keys were all faster than there. The likely case is a probe side whose values lie
between the keys, since every cell of the ordered index was occupied and its filter rejected nothing. The exact bitmap rejects them. The slower grouping was reproduced at 1.3 to 1.4 times, not 1.7.

The shuffle of keys halves the bytes of that query between hosts, and costs as much CPU time as the plain shuffle. On one worker it is a second scan and a second join for nothing. An idle cluster of up to six hosts now sends those bytes again.

## What lost

| Attempt | Result |
|---|---|
| One table for all groups of a driver, instead of partitions | No gain at 50,000 to a million strings, and twice the time for unique ones. |
| Taking the rows of a sum from four parts of the batch in turn | It helps only with runs (2.2 to 1.0 ns), so it serves many groups, with two parts. |
| Twelve drivers for each worker, and a pool that outlasts full collections | See above, and [the array pool](array-pool.md). |

## Priced, and not built

These are estimates from the profiles of single templates.

| Option | Gain in the close | Obstacle |
|---|---|---|
| Join indexes of stored tables, shared among queries | 9% | A task's shards differ from query to query, a quarter of a consolidated join's rows arrive from another worker, and each write outdates an index. |
| One dictionary for a column on each worker | 7%, and a factor of two for grouping by long strings | It holds the whole column in the heap. The remote quarter must still be looked up. |
| Filtering unique keys within each partition | A loss of 8% in `top_consignees` | Every row would be partitioned. |
| Decoding the other columns after any filter | 1% | A block is copied and verified whole, so only very selective filters gain. |
| Generated pipelines | Not measured | Expressions and accumulators, which they would fuse, are about a fifth of the time, and much of that is division. |

## Cold starts

Profiles by compilation tier confirm [the earlier entry](cold-starts.md). In a first close without a warm-up, four workers spent 47 s compiling and 18 s in interpreted or C1 code, against 9 and 4 s in the third. No method
had 0.4 s of that code, so there is nothing to single out.

## Wrong guesses

- *A close on four workers costs twice as much as on one.* It did with 1.2 GB of query memory on each, where the consolidated joins spilled.
- *The idle time is at the start and the tail.* The start is busy, with the client and the coordinators.

## Against DuckDB

[Benchmarks](../docs/benchmarks.md#closes-on-one-machine) has the alternating runs of 9935e65b: 8.5 s against 27.9 s, or 3.3 times. The previous figure, for 323bd9a8 without a query history, was 3.7 times: 8.6 / 12.2 / 8.1 s
against 31.9 / 36.4 / 29.6 s, with another seed on a contended host. Gangway's time is the same in both, and DuckDB's is shorter. The two builds have not alternated with each other.
