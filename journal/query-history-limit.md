# Each team's share of the query history

## Problem and evidence

A read-only user added 57 GB of history an hour to each replica ([the bug](bugs/query-history-fills-the-disks.md)). The first guard refused its team only once a worker was below
its reserve, so other teams' large writes had already failed. That guard also refused a team with a quarter of the latest rows whenever one disk was full for any reason, and no test had filled a disk.

## Options

Only the first and the last were built.

| Option | Result |
|---|---|
| Refuse the largest recent writer during a shortage | Too late, and one full disk could stop a close. |
| Delete the largest team's oldest rows, or cut its texts | A team could erase or hide its history with a flood. |
| Charge `storage_limit` | It is unlimited by default. A team whose limit is 0 could not read, and no team can delete history to make room. |
| A setting with a fixed default | 10 GB fills a laptop, and stops a service of 1,000 lookups a second within a day on disks of 10 TB. |
| A fixed fraction of each disk | It protects nothing on disks that are already mostly full. |
| **Half of the free space, and at least a 64th of the disk** | Chosen. A team takes at most a third of what the others leave. |

The fullest disk counts as empty, because a write needs only two of its three replicas. The history has 4 shards, so the limit is computed for the workers that hold them.

The managers count each row when the writer removes it from the outbox. Expiry, a deletion or a restore changes the table's row count, and the writer then sums a column of sizes.
Summing the texts instead would read the whole history with the writer's one thread, while the outbox fills.

## When the history cannot be written

The outbox is the slack. It holds about 30,000 statements of the close for one team and 100,000 for all.
Administrators were refused together with their team, whose limit can fall to 512 KiB, although `DELETE` and `VACUUM` need tickets. They now have 32 MiB of their own.

A close of 2,000 queries ran on a loaded machine while a rack failed. All answers were right, and nothing was refused.

| Fault | The history's writes | Most bytes in the outbox |
|---|---|---|
| One of three racks frozen, 6 workers | Continued after about 10 s | 1.0 MB |
| One of two racks killed, 4 workers | Stopped until the rack returns or is dropped, like all writes | 2.2 MB after the close |
| One of two racks killed, 6 workers, without a close | Continued after 65 s | |

The writer fills one shard at a time, so that shard's loss stopped it although the others were healthy. A small write to a table without a key now takes the next writable shard.

## Wrong guesses

- "Avoiding unwritable shards bridges the loss of one of two racks." A test with 4 workers and a trial with 6 showed no gain, so no shard was writable there. It helps when one shard has lost its workers.
- "A text's length is its size." Three-byte characters would have given a team three times its limit.

## Open

- Sizes are counted without compression, so a team that repeats one prepared statement is charged more than it stores.
- The limit follows the free space. Another team's tables can therefore bring a team that has more than a 64th of a disk above it.
