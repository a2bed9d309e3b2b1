# Review of storage, loading and the query runtime

The review read the write and load paths, the node transport, and the coordinator's sessions and execution. It was not
made by their author. Its cluster had one coordinator with 3 GiB of heap, and two workers.

## Compaction corrupted nullable text

The value of a NULL row in a vector is unspecified, and a row from a dictionary chunk has the bytes of some entry.
`ChunkEncoder` stored those bytes in a `TEXT` payload, but the reader gives a NULL no length. Every later value of the
block was shifted, under a valid checksum. After 40 inserts of 1,000 distinct values, a third of them NULL, compaction in
0.1.0 left 26,640 of 26,667 values wrong.

- **Why tests missed it.** They build vectors with `appendNull`, which appends no bytes, and the compaction test had only
  integer columns.
- **Wrong guess.** `CASE`, `nullif`, `||` and an outer join over plain text did not reproduce it. The input had to be
  dictionary-encoded, and the output too diverse for a dictionary.
- **Fix.** The encoder drops those bytes. Clearing them in `VectorBuilder` would have slowed every join and exchange.
- **Old files.** The lengths of the NULL rows were not stored, so there is no repair. A payload that is longer than its
  values is now error XX001. A block whose NULLs all follow its last value is intact, and is read (052635d). The check cannot
  detect wrong values that were written again.
- **Other consumers.** With `appendNull` temporarily changed to store arbitrary bytes and numbers, the unit tests of
  `columnar`, `expression`, `formats`, `plan`, `planner` and `engine` still passed.

## Other fixes

| Finding | Fix | Test |
|---|---|---|
| The server converted Parquet floats and strings. It rounded 1.005, dropped a time of day, and read `01/02/2024` as January despite `--date-order DMY`. | They pass through CSV's `FieldConverter`. | `SourceFileTest` |
| A Parquet timestamp without a zone took the zone of the client's machine, which the JDBC driver sends. | `--time-zone` applies. | `LoadTest` |
| A worker never unmapped a live segment, and Linux allows 65,530 mappings by default. This was found by reading, not provoked. | Beyond 32,000, a segment is opened for each read. Eviction would have needed reference counts in scans. | `SegmentStoreTest` |
| Six concurrent statements of 255 MiB exhausted the coordinator's heap, and four clients got no error. | Large messages share a quota: one ran, and five got 53200 in 0.3 s. | `MessageReaderTest` |
| `pg_class` hid the size of an unreadable table, but the console and `gangway.shards` showed it. | They hide it. | `ClientSecurityTest` |
| The not-null check was written twice, three classes were named `TableLoader`, and three tests had the same set-up. | One of each | |

## Checked without a finding

- Neither the modules nor the coordinator's packages have a dependency cycle.
- A `COPY` row of 65 MiB is refused in 0.8 s. Eight concurrent rows of 63 MiB load, and so does one statement of 255 MiB.
- Parquet: DuckDB's unsigned integers, decimals and intervals; PyArrow's delta and byte-stream-split encodings in version 2
  pages; an empty file; a file of 2.3 GB. A page with a wrong checksum is refused.
- By reading only: speculative `COPY` parsing, the word-at-a-time scanners and number parsers, the columnar `COPY` format,
  the order of `fsync` and rename, and partial socket and TLS writes.

## Left

- Compaction of a table with a block that gives XX001 is repeated until the table is replaced.
- Outside `COPY`, a message that exceeds the quota ends its connection. A client that stalls inside a large message keeps
  its share. Prepared statements and partly received `COPY` rows count against no quota.
- A client that sends more than 256 MiB may see a broken pipe before it reads the error.
- `VectorBuilder` counts 48 bytes for any boxed value, so a write of long arrays uses more memory than it reserves.
  Deletion bitmaps are not counted.
- A write keeps one file open for each shard that it fills.
- Any user can read `tables_bytes` in `/metrics`, the total size of all tables.
- Parquet with Brotli is refused, with a message that asks for a Maven dependency.
- `QueryExecution` also handles joined tickets, local work and profiles. They share its event queue and end state, and it
  was not split.
- Four constants of `SqlState` are unused. The enum is part of the pinned stored format.
