# Load and export Parquet on the workers

## Problem and evidence

`gangway load` decodes in the client and sends every row through one coordinator, which took 14 of a load's 25 s of CPU time between them. There was no Parquet export.

## Options

These were decided by reading the libraries, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How a worker reads | Hardwood's remote input holds a row group's chunks on the heap, uncounted, and its caller waits on a core. | A split is downloaded to a sparse file in the spill space, and read like any local file. The repair of fastparquet's files works unchanged. |
| Who finds the row groups | The coordinator reads every footer before admission. | Splits are byte ranges, and a row group belongs to the one with its midpoint. |
| Which worker gets a split | In turns, largest first. With four splits for each row group and four workers, one worker would get every row group. | Consecutive ranges |
| Conversion | Casts in the plan, which round where the loader refuses. | The loader's reader, and then the columnar `COPY` parser in memory, so both ways accept the same values. |
| Jackson on workers | | It only parsed pandas' metadata, which the engine's JSON scanner now does. The S3 client's relocated parser stays. |
| Files of a failed attempt | Deleting them afterwards. A paused worker can write one later. | Workers never complete their multipart uploads. |
| Publishing several files | A `_SUCCESS` file, which DuckDB and PyArrow ignore, so that they would read a part of the rows. | A marker that is named like a data file and is no Parquet. Readers fail while it exists, and its deletion commits. |
| `interval` and unconstrained `numeric` | Parquet's interval has unsigned milliseconds. DuckDB reads a decimal of over 38 digits as a double. | Text |

## Measurements

12 million rows of 8 columns in four files of 375 MB in all, which DuckDB wrote. Eight cores of a machine with a load average of 40 to 125, shared with SeaweedFS. The loads alternated, and all gave the same sums.
CPU time is that of the client and all nodes; the store took another 0.6 s.

| Three workers | Wall (s) | CPU (s) |
|---|---|---|
| `gangway load` | 7.6, 5.5, 5.2 | 40.4, 25.9, 24.7 |
| `COPY FROM` | 5.9, 3.1, 2.9 | 32.7, 15.9, 14.3 |
| `COPY TO` | 2.5, 1.7 | 13.4, 8.2 |

| Workers, each on one core | `COPY FROM`: wall (s) | Busiest worker's CPU (s) | `COPY TO`: wall (s) |
|---|---|---|---|
| 1 | 15.3, 7.6, 7.5 | 14.9, 7.6, 7.5 | 8.5, 8.0 |
| 2 | 15.5, 8.1, 7.4 | 13.3, 6.3, 5.7 | 6.1, 4.7 |
| 4 | 13.0, 5.9, 4.7 | 9.8, 4.5, 3.7 | 5.0, 3.2 |

These clusters write one, two and three replicas, and only the last two shuffle. Each first run includes compilation, which every worker repeats.

## Wrong guesses

- A column has a default exactly if it has the text of one. A `serial` column has none, so a file without it failed.
- Every `time` fits Parquet. `24:00:00` does not, and is refused.
