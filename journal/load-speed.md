# Load CSV and Parquet faster

## Problem and evidence

Version 0.1.0 loaded 256,000 CSV rows and 154,000 Parquet rows per second and core. 250,000 are required, and the goal is
1,000,000. One `COPY` stream was parsed on one core, at 2.1 million rows per second.

The estimated limit is 0.5 µs of CPU per row: 0.15 to parse, 0.1 for two network hops, 0.1 for statistics and 0.15 to
encode and replicate. On a busy machine, a warm load took 0.63 µs per row in the coordinator and 1.6 µs in the workers. In a
cold load of 20 million rows, workers spent 26 of 68 CPU seconds in the JIT compiler, and 12 in Vector API kernels that it
had not yet compiled.

## Options

| Change | Commit | Gain by itself |
|---|---|---|
| Copy a row once in the writer, reuse buffers, collect statistics per batch | 691b038 | Workers: 29 to 22 CPU s per 20 million rows; one noisy run each |
| Find delimiters and parse digits by the word | 9eebfa9 | Coordinator: 13.2 to 11.6 s, likewise |
| Keep the delimiter mask across records | dd18bec | Not measured alone |
| Parse the blocks of a stream speculatively, in parallel | 5ec5b79 | With the rows above, one stream of 8 million rows: 3.9 / 3.7 / 3.7 to 2.2 / 2.4 / 2.1 s |
| `gangway load` sends binary `COPY` | 0b34496, replaced in fe38bd3 | With the rows above, Parquet: 1.7 / 2.3 / 2.3 to 2.4 / 2.4 / 2.9 million rows/s |
| It sends columns, and files of one schema share a `COPY` | fe38bd3 | With other JVM options, Parquet: 2.5 / 2.3 / 2.2 to 3.7 / 3.9 / 4.0 million rows/s |
| Less inlining and a small young generation in `gangway load` | db0fb23 | None visible: 3.5 / 3.6 / 3.7 on another machine |

Cells with three runs alternated with 0.1.0 on 16 cores of an idle machine.

## Decision

All but binary `COPY` stay; its unboxed codecs still serve other clients. Parquet misses the required rate on 21 million
rows, and meets it on 63 million. The small load starts nine client JVMs, whose profile is 42% JIT compiler and 15%
start-up. A warm CSV load takes about 1.7 µs per row with the client, over three times the limit, and its profile is flat.

## Encoding by the block

In 0.3.0, workers took two thirds of a CSV load's CPU. They buffered every repeated string, copied each column into its sorted
order, and divided each integer by its block's step. Those loops ran once per row group, so they reached the optimizing
compiler late. Now text is coded as it arrives, rows are ordered one block at a time, and the division is a multiplication
(dd2835ff). For 146 of 150 random segments the bytes are the same as before. The other four have the same size, and a block that spans all 64 bits, whose
NULL marker is arbitrary.

These are thousands of rows per second and core for month-end at scale 3 and seed 52817: 62.5 million rows, a new cluster on
8 virtual cores, alternating runs. The second row includes all other changes between the two builds.

| Build | CSV, 12 connections | Workers' CPU (s) | Parquet, 9 clients | Coordinators' CPU (s) |
|---|---|---|---|---|
| 0.3.0 | 310 / 322 / 326 | 120 / 119 / 119 | 276 / 255 / 280 | 37 / 37 / 35 |
| a06ede75 | 382 / 406 / 445 | 91 / 83 / 74 | 315 / 338 / 308 | 33 / 32 / 33 |

The goal of 1,000 is still far. The compiler and the collector take 37% of a worker's time in so short a load, and parsing CSV takes
0.9 µs per row by itself. The Parquet clients take 66 CPU seconds, and 38 even when they load nothing. Decoding their pages
by the column saved the coordinators a tenth. Without the optimizing compiler the clients took 53 s in one run; that was not
adopted, because they also parse CSV.

`CREATE TABLE AS` of 300,000 wide rows used one shard, because a function's selectivity was underestimated. Sizing it by the
rows that pass the scan, with pipelined replica reads, took it from 840-960 to 450-520 ms on a busy machine.

## Wrong guesses

- Twelve concurrent CSV streams gained nothing beyond the noise at scale 1. They already used all cores, and speculation
  adds two copies.
- The delimiter mask alone was no faster than a byte loop, because a 70-byte row computed it twice.
- Foreground compilation, more compiler threads and scalar loops changed a cold load by less than the noise.
