# Keep history as rows, and show a past table to the planner as an ordinary one

## Problem

A close could read one frozen version only inside a single `REPEATABLE READ` connection, and a wrong `DELETE` needed a backup.
Old versions existed only in the heaps of coordinators, under a lease.

## Options

Only the chosen options were built. The figures of the others are calculations.

| Question | Option | Result |
|---|---|---|
| What is kept | Every replaced file, and each version's list of files | The 150 updates of 2% below cause about 12 full rewrites, so 13 times the live rows instead of 4. The managers need an entry for each commit. |
| | **Deleted rows, with timestamps** | Chosen |
| Where deleted rows go | Separate row groups of the compacted segment | One file and one ticket, but each rewrite of a shard rewrites all its history, which a day's feed makes nine times its size. |
| | Copy each row to history when its *deletion* is first compacted | No times in the footer. But each small merge then reads scattered blocks of all columns of the large segments, and the row is stored twice until they are rewritten. |
| | **A second ticket over the same inputs, when the row itself is removed** | Chosen. A file's name has its grant's index, so one ticket cannot write two files for a shard. It runs only for shards whose output has fewer deletions than the inputs. |
| How history files are repaired | Hidden tables | Every loop over the catalog's tables would have to skip them. |
| | **Retained files without a removal version** | Chosen. Manifests and forced recovery each needed one change, and repair and drains none. |
| Dropped and converted columns | Compaction carries the old columns | Needs a list of past definitions, and a second rewrite when they expire. |
| | **End the epoch, as `TRUNCATE` does** | Chosen. It costs one copy of the table for the retention period. |
| How the planner sees the past | A time on each scan node | Every rule that compares, shares or caches scans would have to know it. |
| | **A table with a negative id, added to the statement's catalog** | Chosen. No optimizer rule changed. Each distinct time is a miss in the plan cache, which took 5 ms for a small aggregate. |

## Measurements

### The close

The full close at scale 0.25 (seed 90211, 1,000 clients, 4 workers) ran on 8 cores that other jobs shared, after four warm-up closes. Then a snapshot was
taken, and 20 rounds of updates rewrote a tenth of the rows of the six fact tables with their own values. The feed schedules 50 inserts of 1,000 rows and 10 corrections a
second. Clusters without history (`history_retention = '0'`) and with it alternated three times. Every answer was right.

| Close | Workers' CPU time for its queries, s | Time to finish, s |
|---|---|---|
| With history: quiet, before the updates | 14.8, 15.2, 16.6 | 4.3, 7.1, 11.3 |
| On the snapshot | 14.8, 16.5, 14.1 | 4.1, 7.5, 6.5 |
| On the snapshot, beside the feed | 11.3, 12.7, 14.7 | 4.0, 4.7, 10.5 |
| Current rows | 17.4, 17.0, 16.6 | 4.7, 5.6, 9.6 |
| Current rows, beside the feed | 12.1, 18.4, 17.6 | 4.0, 6.3, 13.1 |
| Without history: quiet, before the updates | 13.5, 13.6, 14.8 | 5.4, 4.7, 5.5 |
| Current rows | 13.2, 17.5, 16.9 | 3.8, 7.1, 5.8 |
| Current rows, beside the feed | 13.8, 19.4, 18.6 | 6.2, 11.2, 10.7 |

The snapshot cost 0.8 to 1.1 times the quiet close's CPU time, and the current close has the same median with and without history. The machine's other load
moves the times to finish by more than a factor of two, so they establish neither the target of 1.2 nor its miss.

Commit 323bd9a8 then ran it at scale 1 (seed 73157, 3,000 clients), on three new default clusters with 32 cores and the result cache off. Each ran the closes below in order, with one trace.
The updates rewrote 1,986,747 rows in 8 to 10 s. Every answer was right, and the feed kept its rates without an error. The host was contended: in the three runs of
148 to 186 s, the cores waited 276, 597 and 31 s for it.

| Close | Time to finish, s | p99, s | p99 of narrow queries, s | Workers' CPU time, s | Of that, for its queries |
|---|---|---|---|---|---|
| Quiet, the third | 8.6, 12.2, 8.1 | 5.4, 8.1, 5.2 | 2.8, 4.6, 3.0 | 170, 203, 178 | 139, 167, 149 |
| Quiet, the fourth | 8.3, 10.8, 9.3 | 5.2, 7.0, 6.0 | 2.8, 3.9, 3.1 | 176, 198, 195 | 149, 166, 166 |
| On the snapshot, after the updates | 9.7, 10.7, 8.6 | 6.4, 7.2, 5.7 | 3.6, 4.0, 3.1 | 191, 211, 187 | 161, 177, 156 |
| On the snapshot, beside the feed | 12.4, 10.8, 10.1 | 7.4, 7.2, 6.4 | 4.4, 4.0, 3.2 | 223, 218, 214 | 161, 160, 160 |
| Current rows, beside the feed | 11.6, 14.0, 10.8 | 7.6, 9.1, 7.0 | 4.2, 5.1, 3.6 | 237, 259, 232 | 180, 195, 179 |

The median close on the snapshot beside the feed took 1.16 times as long as the fourth quiet close, and 1.26 times as long as the third. **The result is thus near the target of 1.2, and the noise leaves its side open.**
Against their own fourth closes, the clusters had 1.50, 1.00 and 1.08. The queries need no more CPU time on the snapshot, so the workers' additional 12% are the feed and other work outside them.
Clusters without history were not run at this scale.

### Disk

400,000 rows in 4 shards got 150 updates of 2% each, so history has three times the live rows. The reference is one
`CREATE TABLE AS` of all 1.6 million row versions, and then the same rows after a compaction, which adds row ids. One run.

| Table | Bytes per row | Table + history, MB | Loaded reference, MB | Ratio | Compacted reference, MB | Ratio |
|---|---|---|---|---|---|---|
| Three integers | 9 | 6.3 + 15.7 | 14.4 | **1.54** | 17.8 | 1.24 |
| `charge_lines` | 34 | 17.4 + 50.2 | 54.1 | 1.25 | 59.8 | 1.13 |
| `consignments` | 195 | 84.5 + 243.6 | 312.5 | 1.05 | 318.8 | 1.03 |

The target of 1.3 is missed for rows below about 25 bytes. The two timestamps of a history row take 4 to 8 bytes, because a block stores microseconds as
distances from its minimum. A dictionary of each chunk's timestamps would need about a byte each, but integer chunks have no dictionary encoding.

### Statements and the catalog

On 8 shared cores of a loaded machine:

| Measure | Result |
|---|---|
| `CREATE SNAPSHOT` of 20,000 tables | 0.19 to 0.28 s in four runs |
| `UNDROP TABLE` of 2 million rows, beside 20,000 tables | 7 to 11 ms in three runs |
| `DROP SNAPSHOT` of four such snapshots, after their tables were dropped | 1.0 s |
| `RESTORE TABLE` of 1.5 million rows | 0.46 s |
| Estimated catalog bytes for one table's history, after each 100,000 of a million updates | 4,832, 9,536, 11,741, and then between 11,300 and 11,741 |

The last row is `CatalogHistoryTest` with `-Dgangway.history.commits=1000000`. It applies the real catalog rules and policies, but runs no manager process.

### A full disk

Two workers had file systems of 300 MB. A loop truncated and reloaded one table without a pause, 45 times with 12 MB and then 8 times with 73 MB.
No statement failed. Those that met a full disk waited for the leader to give up history and for the workers to delete it: 2.6 to 8.1 s, instead of 0.2 to 1 s.

### Faults

`bin/test-faults --isolated random --faults 40 --analysts 8` (seed 1799561626309) had 5 full, 4 corrupt and 3 wiped disks among its faults. It
checked 164 reads of named snapshots, and found no violation.

Three planted defects were each found by the tests: deletions that ignore their times (`RandomHistoryTest`), rows stamped with time 0
(`InterleavedTransactionTest` and two directed tests), and a missing check of `HISTORY`.

## Wrong guesses

- **A clamp is enough against a wrong clock.** The first rule clamped the coordinator's time to within a second of the leader's clock or of the
  extrapolation from the previous timestamp. A coordinator whose clock was a year ahead then gained that second with every commit, because the
  extrapolation started from the clamped value. A proposal outside the tolerance now yields the median, with no tolerance added.
- **The leader's clock should stamp commits.** It has milliseconds, and users read `now()` from a coordinator. A commit in the millisecond after
  `SELECT now()` would have been visible at that time.
- **The deletions up to a past time never change, so their positions can be cached by that time.** A forced recovery can undo commits while the
  workers keep running. The cache now also names the segments whose deletions it has, and after a compaction it compares the ids instead of searching again.
- **A limit on the number of dropped tables bounds the managers' heap.** One table can have a comment of megabytes, so the limit is now in bytes.
- **Expiry is cheap enough for the managers' lock.** By time it is, but under a shortage it sums the bytes of every segment of every history write.
  It now runs in the background, like the repair planner.
- **A compaction whose inputs are gone at its grant is harmless.** It writes an empty file, and the commit skips the shard. That holds only if the inputs
  cannot come back. A layout change's freeze had been made part of the same check, and a freeze can end before the commit. The scan now depends only on
  whether the inputs exist.

## What would change the decision

- An ended epoch is never reduced, so a snapshot before a `TRUNCATE` also keeps the rows that were inserted between the two.
- History segments are ordered like the table, not by time. A read of an old time tests the timestamps of all later history of its key range.
