# How far grouping, DISTINCT and windows are from the hardware's limit

## Problem and evidence

In 0.3.0 a warm full close took 240 s of worker CPU on 8 cores, and six times DuckDB's speed leaves 128 s for all processes. `network_activity`,
`depot_transfer_times` and `top_consignees` were 42% of it. The profile was flat: no method had over 3.3%.

This entry has the method and the totals. The changes are in [page encoding](page-encoding.md), [key tables](key-tables.md),
[DISTINCT sets](distinct-sets.md) and [short runs](short-run-sort.md).

## Method

The machine is an 8-core AMD EPYC guest at 3 GHz with 1 MiB of L2 cache per core. Its speed drifts by up to a factor of 1.8 within
minutes, so two clusters of four workers ran the same statement at the same time, with three threads per worker. A figure is the least
worker CPU time of three to five warm runs, in milliseconds. Unchanged statements differed by up to 9%. The tables are those of `full_close.py`
at scale 1 with seed 7101, and 2 million page views like those of `bin/benchmark features`. Figures marked *sequential* come from
separate runs, and only a factor of two in them means much.

| Statement | 0.3.0 | d9f86ab9, with all other changes until then |
|---|---|---|
| `network_activity` | 429 | 275 |
| `depot_transfer_times` | 547 | 406 |
| `top_consignees` | 552 | 356 |

## Roofline

Microbenchmarks gave these costs per row, with the data in the L2 cache unless noted, on a busy machine with the same processor.

| Kernel | 0.3.0 (ns) | Now (ns) | Now (cycles) |
|---|---|---|---|
| Gather one integer | 0.3 | 0.3 | 1 |
| Copy a 27-byte string | 10 | 3.6 | 11 |
| Hash it | 6.6 | 4.4 to 6.3 | 16 |
| Find it in a table of 6,000 | 25 | 12 to 16 | 42 |
| Divide four integers among 32 partitions and encode them, beyond the cache | | 14.5 | 44 |
| Sort 38,000 rows into partitions of two | 33 | 9 to 11 | 30 |
| Log and deduplicate a string, beyond the cache | 51 | 35 to 50 | 130 |

The first column of the next table is an estimate: the kernels that each plan needs, the scan, and 35 ns for each 30 bytes that cross a socket.

| Template | Sum of the kernels (ns per row) | In a close (ns per row) | At 0.13 of DuckDB's CPU time |
|---|---|---|---|
| `network_activity` | 115 | 170 | 37 |
| `depot_transfer_times` | 70 | 100 | 65 |
| `top_consignees` | 120 | 190 | 115 |

The operators are thus within a factor of 1.6 of their kernels, and `network_activity` cannot reach the goal with this plan: it must send
each nearly unique name to another worker, which alone costs the whole allowance.

## The final profile

At 523c76d7 a warm full close took 23.6 s and 151 s of worker CPU, against 37.3 and 240 in 0.3.0 an hour earlier, and DuckDB's 95.7 s. That includes
all other changes of the release. These are shares of the workers' time without the JIT compiler:

| Part | % | Largest items |
|---|---|---|
| Grouping and `DISTINCT` | 19 | String tables 4.1, string logs 3.3, packed keys 3.9, accumulators 2.8 |
| Routing, encoding and decoding rows | 14 | Copying to destinations 4.0, encoding 3.3, decoding 2.4, hashing 2.4 |
| Sockets and frames | 10 | |
| Window sorts and evaluation | 2 | |
| Joins | 15 | |
| Scans, filters and projections | 17 | |
| Garbage collection | 7 | |
| All else | 16 | |

Run one at a time at 3a3c61e2, with eight queries per template, the whole trace takes 0.28 of DuckDB's CPU time on one thread, against 0.36 in 0.3.0. The
worst templates are `network_activity` at 1.10 (1.65), `transit_statistics` at 0.87 (0.72) and `claim_statistics` at 0.82. DuckDB and 0.3.0 were
measured 85 minutes earlier. A lone query costs more than one in a close, probably because each of its many drivers builds its own tables.

## Options not built

- *Counting 128-bit hashes instead of strings* would save an estimated third of `network_activity`, but the answer would only probably be right.
- *A dictionary for a whole table* would turn the names into integers. All writers would have to agree on it.
- *Letting the sender divide each page by the receiver's partitions* moves that cost instead of removing it: 128 destinations cost 17.5 ns
  per row, against 5.1 for four and then 14.5 for 32.
- *A dictionary for each stream* pays only if a receiver gets several rows per entry, which is not so beyond about 16 workers.

## Wrong guesses

- *The kernels are three times as slow in a close as in a microbenchmark because of cold caches.* The estimates were too low instead: a
  string kernel takes 50 to 70 instructions with its bounds checks. The one large effect of cold memory was the first read of a received page.
- *A sequence of runs on a quiet machine can compare two builds.* It showed a loss of 25% in unchanged statements.
