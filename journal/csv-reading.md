# Parse CSV on bytes, and read a user's file twice

## Problem and evidence

`COPY` needs PostgreSQL's quoting and NULL rules, input that arrives in arbitrary chunks, and several million rows per
second on a core. The design proposed FastCSV. `gangway load` must also never guess what `01/02/2024` or `1,234` means.

## Options

Three million rows of the freight `charges` table (9 columns, 176 MB) from memory, in millions of rows per second of thread
CPU time; three alternating runs after a warm-up, on a busy 32-core machine.

| Reader | Rate |
| --- | --- |
| FastCSV 4.1.0, only splitting into strings | 3.47, 3.66, 3.97 |
| FastCSV 4.1.0, then our codecs into vectors | 1.60, 1.65, 1.60 |
| Our byte scanner, then our codecs into vectors | 2.88, 3.47, 2.86 |

The CPU seconds of the `gangway load` process, user plus system, with three alternating runs. They include about 1.7 s of
JVM and driver start-up. The load average was above 150, so they overstate the cost on an idle machine by an unknown factor.

| Version | CSV, 3 million rows | Parquet, 8 million rows |
| --- | --- | --- |
| First version | 8.8, 8.1, 7.7 | 12.9, 12.3, 11.8 |
| First pass on bytes; no escape scan of numbers and dates; decimals written without a division | 7.6, 7.6, 7.3 | 12.4, 11.8, 10.9 |

The three changes were measured only together.

## Decision

`COPY` uses our scanner: it is 1.8 times as fast into vectors, takes pushed chunks, and shares its record handling with the
text and binary formats, which FastCSV does not read.

The loader profiles every value before it loads any, because a sample can miss the one value that decides a convention. It
parses on the client, so that errors name the file's own line, and sends `COPY` text. That gives 0.4 million CSV rows and
0.7 million Parquet rows per client CPU second, short of the target of 1 million. Formatting text that the server parses
again is over a third of the Parquet profile, so binary `COPY` with unboxed codecs was the next thing to try.
[The loader now sends columns](load-speed.md).

## Wrong guesses

- Creating strings in the first pass was a quarter of the CSV profile's samples, yet removing it, with two other changes,
  saved only about 8% of the process's CPU time.
