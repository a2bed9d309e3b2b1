# Review storage for lost rows, and run thirty minutes of updates

## Problem and evidence

The catalog, the segment log, row conflicts, compaction and the migration had no independent review, and continuous updates had
run for only 16 minutes after their last fix.

Reading them found no way to lose or resurrect a committed row in a crash of a process or in a race. It found these faults:

- A worker did not sync its segment directory when it opened it.
- A file without any replica blocked `DROP NODE` of a worker that lacked it too.
- Messages could exceed the frame limit; see [many-tables.md](many-tables.md).

A model check agreed. Six clients ran 58,958 operations with request ids, beside `REPEATABLE READ` snapshots and 47 runs of `VACUUM`,
while 39 managers, 50 workers and 23 coordinators were killed in seven minutes. All 5,296 comparisons with the clients' models
were exact. It did not cut power.

Thirty minutes of single-row updates on an 8-core VM, beside a query and a snapshot on another table that lasted as long:

| | 0.3.0 | b582bd9f |
| --- | --- | --- |
| Updates, all applied exactly once | 547,662 | 566,479 |
| Updates per second, by minute | 140 to 445 | 236 to 400 |
| Segments | 10 to 59 | 10 to 55 |
| Scan, ms | 5.4 to 16 | 4.9 to 13 |
| Disk, MiB | 124 to 158, then 260 to 302 | 202 to 256, then 268 to 304 |

Segment counts are level. The rest of the second run is not: its three thirds made 352, 317 and 276 updates per second, and their
scans took 7.1, 8.4 and 9.7 ms. The workers' CPU per update doubled. The last minute was back at 331 and 4.9 ms. That would fit
deleted rows that accumulate until they are reclaimed, but it was not profiled, and only a longer run can show a cycle.

Disk use fell from 304 to 187 MiB after the snapshot and the updates ended. The snapshot pins the old files of the updated table.

## Options

Only the first was built.

| Option | Cost |
| --- | --- |
| A snapshot pins one version of every table | At most one more copy of each table for each old snapshot |
| Expire the pins of tables that the snapshot has not read | A `REPEATABLE READ` transaction, such as a backup, could fail at its next table |
| Defer reclaiming while a snapshot is open | Scans and updates slow down without a bound |

## Decision

The pin stays. So does the rewrite of a shard as one segment, which limits a shard to 2^31 rows.

## Wrong guesses

An update was expected to become slow after its shard was rewritten as one segment. With 20 million rows in 4 shards it took
3.7 ms of worker CPU before the rewrite and 2.5 to 3.0 ms after. Deleted rows cost more: 11 ms with 14% deleted.

Two more runs at 3aca435f showed no trend in their first 29 minutes. With the same million rows, the thirds made 273, 304 and 305 updates per second, scans took 6 to 14 ms, and the
workers' disks held 156 to 298 MiB. With 100,000 rows, which are reclaimed ten times as often, they made 357, 364 and 365, with 4 to 11 ms and 35 to 158 MiB. Disk use fell by 110 MiB in both after 15 minutes;
with a million rows it then rose again, and stayed between 278 and 308 MiB from minute 22 to the end at minute 36.
