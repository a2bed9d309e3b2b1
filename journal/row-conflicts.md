# Detect conflicts by row, and compact beside updates

## Problem and evidence

In 0.2.0 a deletion named a row by its file and position, and conflicts were per shard. Independent tests found:

- Nine of ten transactions that updated different rows got 40001.
- Every update discarded a running compaction of all shards: 6.2 GB in 20 s for a table of 34 MB. One updater slowed from 53 to 13 updates/s in 40 s.
- After late corrections, compaction raised the rows scanned for one day from 155,000 to 7.9 million of 18 million.

## Options

Only the chosen options were built. The others were rejected by argument.

| A deletion survives compaction by | For | Against |
|---|---|---|
| A map from old to new positions, kept until older writes end | No permanent cost | A second kind of replicated file with its own lifetime; chains of maps; a deletion may commit before or after the compaction |
| **Ids stored in the compacted segment** | Compaction changes no id, so it takes no part in conflicts. It works with any sort order. | Two more columns; a scan must search them |

| An overlap is found by | For | Against |
|---|---|---|
| Workers, with the commit naming the validated version | Small commits | Any deletion between validation and commit forces another round. A deletion on 400 shards would never finish beside steady updates. |
| **The state machine, from ids in the commit** | One round; the coordinator finds the same conflict early with the same code | Size. Above 4 MiB the ids are rounded to ranges, which can only add conflicts. |

| A merge applies | For | Against |
|---|---|---|
| All deletions of the shard | Frees rows sooner | Leaves deletions without a row in other segments, so the catalog's counts are no longer exact |
| **Only the deletions among its inputs** | A function of its inputs; any subset is valid | Large segments shrink only when the whole shard is rewritten |

`MERGE` compares the ranges and sketch registers that every write already reports. Exact key sets would need every `INSERT` to
send hashes of all its columns, because it can't know a concurrent `MERGE`'s key. The price is a false conflict between two open
transactions with large, interleaved key sets.

In 0.4.0 a `MERGE`, which does know its key, also sends the sorted 64-bit hashes of up to 2^20 keys. Two of 10,000 interleaved
text keys now both commit. A `MERGE` beside a plain `INSERT` still has only the summaries. Validating by a query before the
commit would cover that too, but was not built: under continuous inserts, the validated version is always stale.

## Decision

Measured on a shared machine whose 32 cores had a load of 35 to 120, with 4 workers on 5 cores. Counts and CPU times are meaningful; rates are not.

**Continuous updates.** Skewed single-row updates of 1 million rows in 8 shards, beside a snapshot and a query on another table that last as long.
Neither run had an error or a wrong total.

| | 05d29e4's history, 2 connections, 30 min | 8c92d32, 4 connections, 16 min |
|---|---|---|
| Updates | 80,429 | 223,591 |
| Updates/s | 84, falling to 27 | 151 to 384 |
| CPU per update, ms | 3.7 to 5.7 on workers | 5.3 to 7.9 on all nodes, after the first minute |
| Most segments in a shard | 14 to 22 | 11 to 45 |
| Workers' disks, MiB | 123 to 140 | 122 to 156 |
| Best of nine full scans, ms | 6.4 to 37.5 | 6.7 to 23.3 |

In the second run the disks grew steadily with the replaced rows. It ended just before a fifth were deleted, so it shows no reclaim.

**The close beside writers.** This alone ran on an otherwise idle machine with 32 cores: 68f7d86, 4 workers, `full_close.py --scale 1 --seed 4711 --clients 3000`,
alternately without and with `background_load.py write` on one warm cluster, which kept the added rows. Every answer and total was right, and no write failed.

| Run | p99 without, with (s) | Time without, with (s) | Inserts/s, corrections/s | Insert p99 (ms) |
|---|---|---|---|---|
| 1 | 9.17, 9.49 | 14.00, 15.28 | 50.0, 10.0 | 392 |
| 2 | 8.28, 8.59 | 13.78, 13.99 | 50.0, 10.0 | 518 |
| 3 | 8.53, 8.84 | 13.37, 14.91 | 50.0, 10.0 | 415 |

During the first close on the cold cluster, the writer reached only 19 inserts/s.

**Late corrections.** 18 million rows in 730 daily inserts, each followed by an update of 247 rows of the previous 400 days. Rows scanned for one day:

| Day | With background compaction | After `VACUUM FULL` |
|---|---|---|
| 50 | 499,712 | 444,416 |
| 300 | 468,992 | 432,128 |
| 500 | 342,757 | 319,488 |
| 720 | 84,971 | 122,880 |

That is at most 2.8% of the table. The gain belongs to the writer's clustering as much as to the policy, and the two were not measured apart.

**Bytes written.** During 60 s of `background_load.py write` (2,595 inserts of 1,000 rows, 598 corrections, no error), workers wrote 1,794 MiB by
`/proc/PID/io`. Copying the same rows with one `CREATE TABLE AS` per table wrote 433 MiB, so the ratio is 4.1. A run of 100 s on a later build, beside a small close, gave 6.3. This includes the workers' append log.

**Soak.** The unchanged 30-minute soak, which failed on segment counts, ran twice on 3 cores that other work also used. The first run passed: 529 to 749
segments, and no 40001 in 9,560 writes. The second, on a later build, **failed**: no resource grew, but 92 requests took over 60 s, and one read exceeded its
`max_run_time`. The machine's load reached 120 during it. That may be the cause, but it has not been shown.

Reconsider stored ids if searching them shows in scans. It took 6% of a worker's samples in the run above, which had no other reads than corrections.

## Wrong guesses

- **Small writes are limited by files.** With conflicts gone, the writer still reached 18 of 50 inserts/s. The coordinator spent 98 ms of CPU per statement,
  mostly to analyze each literal as an expression. Now only the first row is analyzed, and the values go through their columns' input functions. That change
  alone gave 22 ms and 43 inserts/s, both including a cold JVM. Anything unusual or invalid falls back to the analyzer, so the short path has no errors of its own.
- **A small shard can wait for eight segments before its deleted rows go.** Inputs are now chosen before the ticket is queued, so a late job left a few segments for
  ever. The fifth-deleted rule now has no minimum.
- **A transaction can apply its writes to its catalog one at a time.** Its own `TRUNCATE` then looked like a concurrent one. The first 48 seeds of the interleaving test found it.
- **The falling update rate is the shared machine.** Worker CPU per update was level, which supported that. But the open snapshot had let the history grow to 80,000
  entries, and `TreePVector.subList` visits every element that it omits. Timed alone, a check and a trim took 26 ms, and 0.004 ms once they read from the end.
