# Cluster rows by time and key, and index the key

## Problem and evidence

Seventy percent of the full close looks up a few keys, and 0.2.0 read every row of their shards. Four ordinary keys must
read at most 5% of a table, and one day at most an eighth, with the same DDL.

The two pull apart. Three percent of the rows arrive up to 60 days late, so with runs in arrival order a day is spread over
60 days plus one run. Of 731 days, that leaves 31 for a run: 13,000 rows in a shard of `sales_invoices`. One block of such a
run is 16% of it. No run size meets both limits with zone maps alone.

## Options

`charge_lines` at scale 1, 6 million rows in 16 shards, loaded by one statement. Cells have the mean share of rows read and
the worker's CPU time, the least of five interleaved runs of each query on one thread of a busy, shared machine. Row groups
have the value index unless they are sorted by the key alone.

| Order in a row group | MiB | Four ordinary keys | A key by Zipf's law, one year | One day | 30 days |
| --- | --- | --- | --- | --- | --- |
| Arrival | 159 | 0.26%, 1.10 ms | 2.21%, 1.17 ms | 8.4%, 1.29 ms | 12.2%, 2.59 ms |
| Key | 134 | 1.26%, 0.67 ms | 0.77%, 0.63 ms | 30.8%, 3.33 ms | 32.4%, 5.61 ms |
| 8 runs by arrival, each by key | 144 | 0.06%, 0.69 ms | 0.68%, 0.69 ms | 11.3%, 1.53 ms | 15.0%, 2.92 ms |
| 8 runs by time | 145 | 0.06%, 0.69 ms | 0.60%, 0.68 ms | 4.7%, 1.22 ms | 8.5%, 2.35 ms |
| 4 runs by time, and one for the earliest rows | 142 | 0.04%, 0.65 ms | 0.60%, 0.66 ms | 7.9%, 1.46 ms | 10.9%, 2.69 ms |
| **8 runs, likewise** | 145 | 0.06%, 0.71 ms | 0.60%, 0.69 ms | 4.3%, 1.18 ms | 8.0%, 2.28 ms |
| 32 runs, likewise | 152 | 0.12%, 0.84 ms | 0.63%, 0.80 ms | 1.4%, 0.93 ms | 5.3%, 1.93 ms |

Two other indexes were estimated and not built. A Bloom filter per block still reads a block of each run that has the key,
12% for `journal_lines`. Zone maps per 64 rows need a probe of every run, and a second form for text.

## Decision

Eight runs by time, a small run for the earliest rows, and a hash index of 64-row granules. Page checksums let a scan verify
a granule without its block. More runs would win if short date ranges were more frequent than lookups.

One worker with the tables as the benchmark loads them; medians on the same machine, not alternated:

| Table and key | Four keys, 0.2.0 | Now | One day, 0.2.0 | Now |
| --- | --- | --- | --- | --- |
| `journal_lines`, integer | 22%, 2.8 ms | 0.34%, 1.1 ms | 9.1% | 5.0% |
| `charge_lines`, sparse | 22%, 28 ms | 0.09%, 1.1 ms | 8.5% | 2.4% |
| `consignments`, sparse | 22%, 15 ms | 0.11%, 1.0 ms | 8.9% | 4.4% |
| `scan_events`, text | 21%, 11 ms | 0.19%, 2.1 ms | 8.5% | 2.4% |
| `sales_invoices`, text | 70%, 2.4 ms | 0.25%, 1.0 ms | 8.6% | 4.6% |

- **Corrections.** After 730 daily inserts of 5,000 rows, each followed by an update of 50 rows of the previous 400 days, and
  compaction, a day reads 3.3% and at most 4.8%.
- **Size.** A worker's directory grew from 1,463 to 1,492 MiB. [Bit packing](scan-speed.md) then took it to 1,328.
- **Loading.** Sorting takes about 5% of a worker's CPU time in a load, without the copy into the new order.
- **Ten times the rows and keys.** Four keys match about as many rows, 149 against 188, but read 9,500 instead of 6,700, in
  1.7 instead of 1.0 ms. The matches are in more granules, and each row group still costs a probe. An index per segment
  would remove only the latter.

## Shards in step

0.2.0 took four blocks from each shard in turn, so that dense keys found their part of a hash table in the cache. That
changes the dictionary every 8,000 rows. 8903d52 kept it for small dictionaries only, and a7cf3dd removed it again. Both ran in
one process on month-end at scale 1; CPU milliseconds, the least of six alternating runs:

| Order | Three giant templates | Four wide templates |
| --- | --- | --- |
| In step | 156, 110, 217 | 32.0, 14.9, 17.5, 8.1 |
| A row group at a time | 160, 121, 257 | 24.1, 12.7, 16.4, 7.4 |

Weighted by the trace that is 30.2 against 30.6 s, so the simpler one stays. It is what this layout costs month-end's
scans; its large tables arrive about in key order.

## Wrong guesses

- Sorting looked like the main gain. For ordinary keys the index gives nearly all of it; sorting halves the cost of frequent
  keys and shrinks the index.
- The run for late rows was expected to matter, and gains 0.4 points here.
- Probing each shard for all four keys looked like the growth at ten times the size. A range of hashes in the index excludes
  the other shards' keys, and gained only 0.25 ms of 1.9. It stays because it lets long lists use the index.
