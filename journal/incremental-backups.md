# Back up by versions, on the workers

## Problem and evidence

A backup after one inserted row copied every segment again, one at a time, as Base64 through one connection. It needed an empty directory,
and it omitted named snapshots and `history_retention`.

## Options

**What to copy.** Segments are immutable and all replicas have the same bytes, so a segment's id names its content within one history of a cluster. The key also has the cluster, its
recovery generation and a [fingerprint](bugs/backup-of-a-reverted-cluster.md). The leader's epoch, which the result cache uses, would have made each election a full backup.

**Backups beside pruning.** None of these was measured; they differ in what can go wrong.

| Option | Why not, or why |
|---|---|
| A lock object with a lease | A paused command wakes after its lease and deletes what the next backup has reused. Object storage has no fencing. |
| Delete unreferenced segments after a grace period | It guesses how long a backup takes, and delays erasure. |
| Keys that include the version being written (chosen) | Version N uses only what N - 1 lists and what is under N, and is created with `If-None-Match`. Pruning keeps the latest version and every higher number. A rerun finds its earlier copies under N. |

The conditional write alone is not enough: other commands may have written version N and pruned it again. So a backup lists the versions after its write, and withdraws unless it is the latest.

**Damage in the store.** An object that was damaged and kept its size passed on to every later version.

| Option | Why not, or why |
|---|---|
| Compare entity tags | It is free, but finds only what was written through the store's API. |
| Read a part of the objects in each backup | A backup could still succeed and not restore. |
| Workers compare each reused object with their segment (chosen) | It needs no temporary file. For 241 MB it took 1.5 to 1.7 s, against 0.9 to 1.0 s with `--skip-verification` and 2.4 to 2.6 s for a full backup. |

**Incomplete versions.** Writing no manifest would lose the other tables' rows for as long as one table is damaged. Restoring the latest complete version by default would silently lose every change since, which may be weeks.
So the version is marked, `--keep` does not count it, and `restore` asks for `--version` if there is a choice.

**Restore.** Copying segments back unchanged would save decoding, but their footers have the table id, the shard and the write id, and the target has other ids and perhaps other workers. Workers therefore decode
the rows and write them as an `INSERT` does, which also checks keys.

**Snapshots.** A restored snapshot could have kept its name and pointed to copies of the tables. But a past read is authorized by the table that has the rows, so a later `REVOKE` on the real table
would not have reached the copy. They are plain tables without grants.

**New catalog fields.** Three features added fields to the catalog at the same time. A test that lists the fields would have failed only in a full run. Record patterns in the code that saves and imports
fail at compilation; the roles of a team were the first field that they caught.

## Measurements

12 million rows in 12 shards, 422 MB. Eight cores of a machine with a load average of 40 to 125, shared with SeaweedFS, so CPU times are more reliable than wall times. Each wall time includes
about 1 s for the command's start. Ranges are of three runs, or two for directories.

| Three workers | Wall (s) | CPU without the store (s) | Copied |
|---|---|---|---|
| Directory, one connection | 6.5-8.6 | 15-18 | 422 MB |
| Directory, four connections | 3.6-4.0 | 16-18 | 422 MB |
| Directory after 1% was appended (one run) | 2.4 | 13 | 4.2 MB |
| Object storage | 1.8-2.1 | 3.4-4.7 | 422 MB |
| Object storage after 1% was appended (one run) | 1.0 | 2.3 | 4.2 MB |
| Restore from a directory (one run) | 6.6 | 23 | |
| Restore from object storage | 3.6-3.9 | 11-13 | |

Most of a directory's CPU time is the decoding of every row, which an incremental backup repeats.

| Workers, each on one core | Backup: wall (s) | Busiest worker's CPU (s) | Restore: wall (s) | Busiest worker's CPU (s) |
|---|---|---|---|---|
| 1 | 2.7-3.0 | 1.5-1.7 | 5.4-6.7 | 4.5-5.0 |
| 2 | 2.9-3.1 | 0.8-1.0 | 4.5-5.3 | 3.2-3.5 |
| 4 | 2.8-3.2 | 0.4-0.7 | 4.3-4.8 | 2.4-2.7 |

A backup's work divides evenly, but its wall time did not fall: SeaweedFS needs 6.5 s of CPU for it, four times what the workers need. A restore writes one, two and three replicas in these clusters.

A second run added Parquet: 6 million rows in 12 shards, 241 MB, with SeaweedFS and all other nodes on four further cores. The machine's load average was 57 to 140, and other
programs shared those cores. Ranges are of three runs after one to warm up. A backup's and a restore's wall time include 0.9 s for the command's start.

| Workers, each on one core | Backup: wall / busiest worker's CPU (s) | Restore | `COPY TO` | `COPY FROM` |
|---|---|---|---|---|
| 1 | 2.4-2.6 / 0.9-1.2 | 2.2-3.0 / 1.5-2.0 | 2.9-3.6 / 2.8-3.6 | 2.4-3.2 / 2.4-3.2 |
| 2 | 2.1-2.2 / 0.5-0.6 | 2.6-2.7 / 1.4-1.6 | 1.9-2.1 / 1.8-2.0 | 2.2-2.9 / 2.0-2.6 |
| 4 | 2.5-2.7 / 0.4-0.5 | 2.7-3.2 / 1.1-1.3 | 1.2-1.4 / 0.9-1.2 | 2.0-2.6 / 1.7-2.1 |

Only the export's rate grows clearly, 2.5 times. The store limits a backup, for which it needs 4.4 to 5.1 s of CPU time. Restores and loads do not get faster in this range, where each added worker also adds a replica,
up to three. These runs do not separate that from compilation, which each worker repeats on its one core.

## Wrong guesses

- The SDK repeats a request whose connection fails, but not one whose connection ends while it parses the XML of a listing. A proxy that truncates responses found that.
- Foreign keys were remapped within each 2 MiB part of a manifest, so a key between two parts would have been lost. They are now imported after all parts.

## Open

- No run with more than four workers, or with a store that is faster than they are.
- A restored shard is read by any worker and shuffled to its writer. Reading it on the writer would save that exchange.
- Each segment is an object. Packing small ones would save requests, and complicate pruning.
