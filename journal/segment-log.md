# Store small segments in a shared log

## Problem and evidence

A write of 1,000 rows to 400 shards has about three rows per shard. In 0.2.0 each shard replica cost a temporary file, an
`fsync`, a mapping to verify it, a rename and a directory `fsync`. The other replicas started only afterwards, and pulled each
segment with its own request. Beside the close, 813,000 new rows made the workers write 21 GiB.

## Options

Only the last option was built.

| Option | Weakness |
| --- | --- |
| One file per write and worker | Still two syncs per write, none shared between writes, and compaction by shard leaves files partly live |
| A row log with in-memory tables | A second format for scans, deletions and repair; replicas would no longer have equal bytes |
| A log that is only a journal, with files written later | Writes every byte twice, and still creates the files |
| Whole segments as records of a log, pushed to all replicas at once | Needs its own space reclamation |

The background writer of the full close ran for 40 s at scale 0.1 on 4 workers, once each, on a shared machine. Parsing
on the coordinator limited both runs. The newer one (8a5c3d2) also has compaction by shard, which probably accounts for most of the bytes saved; the log's own
share was not separated.

| | 0.2.0 | 8a5c3d2 |
| --- | --- | --- |
| Inserts of 1,000 rows | 641 | 1,128 |
| Bytes written by workers | 8,278 MB | 1,173 MB |
| Relative to a bulk load of those rows, at 78 bytes per row and replica | 55 | 4.4 |
| Worker CPU per insert, with corrections and compaction | 258 ms | 50 ms |

Repair copied one file at a time, so it gained nothing from group commit. Refilling a worker with 7,200 small segments took
23.4, 22.4 and 18.8 s, and 8.6, 8.2 and 8.1 s with eight concurrent copies, in alternating runs on the shared machine.

## Decision

Segments of up to 128 KiB go to the log. That limit and the file size of 4 MiB were not tuned.

- Deletions are keys in a second file beside each log file. Tombstones in the log itself would have to be carried forward until their target's
  file is gone, and overwriting a record's header would dirty a page for each.
- The open file's segments are also on the heap. Mapping it again after each append would leave mappings to the collector, and the kernel allows only 65,530.
- Each append opens the file by name. With a descriptor that stays open, a worker would go on confirming writes to a deleted file.
- A file's name is random and is part of each checksum. Recovery searches for the next valid record after damage, and a row's text could otherwise imitate one.

The bytes of a dropped table can stay in a log file until a third of it or less is live, and a worker reads its whole log when it starts.

## Wrong guess

Replicas were known to have equal files, and the fault harness compared them to tell when a damaged disk was repaired. Log files differ between workers, so it now compares segments.
