# Change a table's layout online

## Problem and evidence

A table kept its shard count and key for ever. The only way to change them was `CREATE TABLE AS`, `DROP` and `RENAME`, which fails beside any
writer and loses privileges and views. Three needs share the mechanism: spreading hot keys, `ALTER TABLE`, and a grown cluster. In that cluster
the default shard count followed the worker count, so adding one worker made each new table's joins with older tables shuffle all rows.

All figures are from 8 shared cores of a busy machine: 4 workers, the full close's data at scale 1. They compare alternating runs, and are not quiet timings.

## Where the copy lives

| Option | Outcome |
|---|---|
| A hidden second table with a storage id of its own | Not built. Every file name, manifest and backup would need the second id. A change of hot keys could not keep the files of its other shards, since a table has one id. A lost run needs its own cleanup. |
| Open writes under the table's own id | Chosen. Write ids are unique, so the files of two layouts never collide. The end of a lease already deletes such files. The only new storage rule is that a table can have retained files in several groups. |

The cost is that the loss of the running coordinator restarts the copy. A copy takes as long as `CREATE TABLE AS`, so that is accepted.

## Deletions during the copy

A deletion names a row id of the old layout, and must reach the row's copy.

| Option | Outcome |
|---|---|
| Copy a shard again when it changes | Not built: under a feed every shard changes all the time. |
| Keep the old ids | Impossible. An id is unique only within its shard, and adding the shard to it does not survive a second change. |
| The copy's id is its source file and position (`c3573e0e`) | It needs no map, and the catch-up never reads the copies. But stored ids must be searched, and clustering scatters them over all blocks. After each new `DELETE`, a sum over 6 million rows took 28 to 47 ms, against 8 to 11 ms for a compacted table. |
| Ordinary ids, with the source in hidden columns (`68b675b7`) | Chosen. The catch-up's writer searches those columns once. On a busier machine the same sum took 14 to 29 ms, against 16 to 31 ms for the compacted table. |

The hidden columns add 9% to a table of 25 bytes a row, and 1% to one of 190, until its next compaction.

Both designs need each source file to stay as it was copied, so a round freezes its files. Stopping all compaction instead would leave 30,000
segments in a shard after ten minutes at 50 commits a second.

## The swap beside a feed

With a commit every 20 ms and a round of 30 ms, an optimistic swap never succeeds. Refusing commits for the last round works, but fails every open
`COPY` and transaction block. So coordinators delay *new* writes, the open ones commit in the old layout, and nothing is left to fail. The run first
measures without a pause how long open writes take, so that one idle transaction does not make it pause the feed again and again.

| Measure | Result |
|---|---|
| `SET (shards)` of 6 million rows, alternating with `CREATE TABLE AS` | 1.11, 1.15, 0.93 s against 1.18, 1.07, 0.90 s |
| The three largest tables, 15 million rows | 4.6 s. The load of all 20 million took 14.1 s. |
| A table of one row | 37 and 45 ms |
| The same three tables beside 50 batches and 10 corrections a second, with `INSERT` or `COPY` | 7.0 to 7.4 s, with at most three rounds, no error and exact totals |
| The last round there | 14 to 70 ms |
| The feed's p99 for inserts: alone; beside those changes; beside `CREATE TABLE AS` of the same tables | 40 ms; 706 and 756 ms; 677 and 636 ms |
| Growth from 5 to 14 workers, three tables, beside 3,923 transactions of a `COPY` and an `UPDATE` | One swap after 1.8 s. No transaction failed, and none near the swap took 0.38 s. |

The feed's p99 is therefore that of any large write to the shared disk, and not the pause. Syncing each large file after every 2 MB
gave 781 ms against 960 and 1,696 ms, which is within that machine's noise, so it was not kept.

## The default shard count

No table records whether its count was typed or defaulted, and a restore types every count. A placement group instead records whether its count
was the default when a table joined it. Such a count stays the default up to 1.5 workers for each shard, and its tables then move. Groups from
0.5.0 and earlier keep their count, until a new table joins one while its count is the default. The first version took every such group with at least 8
shards for a default. An upgrade of 400 workers would then have rewritten the tables that were given 40 shards on purpose, and made their queries ten times as wide.

## Wrong guesses

- **A new group is as safe as the old one.** The simulator lost rows at seed -1761 of its first sweep. A group that is placed while a rack is down lies in
  the other rack, and the commit rule asks only for the racks that a shard has. That is harmless for a new table, but a swap moved confirmed rows there. It now refuses such a group.
- **A frozen input is as good as a missing one.** A compaction whose inputs were gone at its grant writes an empty file, which its commit then skips. The first
  version treated frozen inputs alike. A freeze can end, unlike a removal, and that empty file would then have replaced its inputs. Only the commit looks at the freeze now.
- **A refused commit ends its writes.** A swap that one late write had overtaken would have discarded the whole copy. That one refusal leaves them open.

## Faults

`bin/test-faults --isolated layout --faults 100 --seed 7002 --analysts 8` found no violation, with 561 finished changes. Another 232 were refused with 53100,
probably because the history of earlier layouts had filled the harness's 256 MB disks. 20,000 negative seeds of the simulator pass.

## Not solved

- A copy stops at a disk's reserve, and history yields only there. A change can therefore fail although dropping history would have made room.
- A transaction block that alters, truncates or drops a table, and a snapshot that writes it later, get 40001 even from an automatic swap. The managers know only
  open writes. A layout version apart from `schemaVersion` would remove the first case.
- A worker's loss repeats the whole ticket, and the first ticket is the whole table.
