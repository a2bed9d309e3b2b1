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

## Against 0.2.0

A build with the changes of 376452ab alternated with 0.2.0 three times, on one worker of an 8-core AMD EPYC guest, at seed 90417. The tables lacked their long
text and a few other columns, to fit the disk. Cells are the median worker CPU milliseconds of 40 queries for four keys outside the most frequent tenth.
DuckDB checked the answers.

| Key | Scale | Matching rows | Rows read | CPU time | 0.2.0 |
| --- | --- | --- | --- | --- | --- |
| Integer, `journal_lines` | 1 | 1,614 | 0.31% | 1.42 / 1.35 / 1.33 | 2.48 / 2.12 / 2.29 |
| | 10 | 16,162 | 0.19% | 3.56 / 3.53 / 3.45 | 15.9 / 14.5 / 16.7 |
| Sparse, `charge_lines` | 1 | 141 | 4,474, or 0.07% | 1.16 / 1.22 / 1.23 | 35.0 / 30.6 / 32.6 |
| | 10 | 121 | 6,496 | 1.74 / 1.97 / 2.10 | 371 / 368 / 253 |
| Text, `scan_events` | 1 | 667 | 11,294, or 0.19% | 1.56 / 1.67 / 1.86 | 2.80 / 2.83 / 1.51 |
| | 10 | 523 | 22,503 | 3.42 / 3.63 / 3.78 | 22.9 / 24.2 / 14.7 |

**For sparse and text keys the cost still grows, 1.6 and 2.2 times, while the matching rows do not.** The same matches lie in more granules and row groups, and each
costs cache and TLB misses in every column. Index probes were only a fifth of the drivers' time, so an index per segment was again not built. Longer runs would
keep a key's rows together, at the expense of date filters.

One day reads 2.4 to 4.6% of these tables at scale 1 and 5.4 to 5.8% at scale 10, and no day more than 8.6%. 0.2.0 reads 8.2 to 9.1%.
After 731 daily inserts of 6 million rows in all, 36,551 corrected rows and compaction, a day reads 4.9% and at most 7.5%, where 0.2.0 reads 37.5 and 51.5%.

## What clustering costs

Two clusters of one worker ran side by side on that guest at 42fb7346, one with sorting and the index disabled by a temporary switch. All of month-end's answers were correct.
Its times fall because the JVMs were still warming up and the guest's speed drifts, so compare only within a row.

| Measure, at scale 1 | Clustered | Arrival order |
| --- | --- | --- |
| Month-end, worker CPU seconds of five successive closes | 80 / 66 / 60 / 45 / 29 | 82 / 61 / 53 / 43 / 28 |
| Worker's directory with month-end's tables, MiB | 517 | 484 |
| The same after loading the full close's too | 1,850 | 1,820 |
| One day of `charge_lines`: rows read, and median CPU milliseconds | 2.5%, 1.47 / 1.56 / 1.67 | 8.5%, 1.64 / 1.75 / 1.66 |
| 30 days | 6.6%, 2.50 / 2.28 / 2.22 | 12.5%, 3.12 / 3.00 / 2.68 |
| 365 days | 52%, 10.8 / 11.4 / 10.0 | 58%, 12.0 / 12.5 / 10.8 |

So month-end, whose rows already arrive in key order, pays about 5% of its workers' time and 7% of its bytes. Date filters gain.

## Wrong guesses

- Sorting looked like the main gain. For ordinary keys the index gives nearly all of it; sorting halves the cost of frequent
  keys and shrinks the index.
- The run for late rows was expected to matter, and gains 0.4 points here.
- Probing each shard for all four keys looked like the growth at ten times the size. A range of hashes in the index excludes
  the other shards' keys, and gained only 0.25 ms of 1.9. It stays because it lets long lists use the index.
