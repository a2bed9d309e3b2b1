# Large writes beside a close

## Problem and evidence

On 1,000 workers of 0.6.0, one close took 22.2 s instead of 8.8 beside a `CREATE TABLE AS` of 24 million rows, an `UPDATE`, a layout change and eight small writers. It had 81 verdicts on
links and hosts, and 641 repeated attempts (MT5). The target is 1.3 times.

**That ratio did not repeat.** These runs had the code of before the change below, and checked answers.

| Cluster | Close alone (s) | Beside the three writes in sequence (s) |
|---|---|---|
| 4 workers on 32 idle cores, 20 million rows, three clusters | 8.4 / 8.5 / 9.8 | 9.6 / 9.2 / 9.3 |
| 16 workers on 4 cores, 5 million rows, still warming up | 12.8, 9.6 | 11.1, 9.5 |
| 400 workers, 80 million rows | 6.3, and 7.8 with repeated attempts | 8.0, with repeated attempts |
| 1,000 workers | 6.9 | 6.9, without a verdict |

A large write gets one team's share, so the first one ends with the close, and the other two followed it. It uses 16 CPU seconds of the drivers' 1,650 on 1,000 workers, and its threads, commit and
replication showed in no figure. An `UPDATE` of half of a table that the close reads, or another shard count for one, did not raise the next close's CPU time on 16 workers.

## What the stages showed

The `UPDATE` and the layout change scanned the new table with **37 tasks** on 1,000 workers. `CREATE TABLE AS` had planned about 200 shards, but each of its 432 producers began at the same shard, and moved on
after each of its 27 batches. So:

- All producers sent to one writer at a time. On 400 workers, one host had verdicts for lost packets and broken links within half a second of the write's start. Its hypervisor also took cores then, so the cause is not proven.
- The busiest writer needed 490 ms of CPU time, where the mean was 47.
- Every later scan of the table had few tasks. The layout change took 6.8 s on an idle cluster, with 3.7 s of CPU time in one task.

A small cluster hides this, because its few producers each go round all shards many times.

## Options

| Option | Outcome |
|---|---|
| Each driver starts at a random shard | A result of a few rows, whose estimate was too high, would take a shard for each driver. |
| **It does so after its first few rows** (cf15f236) | Chosen. The limit falls with the shard count, so the first shard stays small. No format changes, so workers of 0.6.0 can take part. |
| The drivers fill one shard after another, as a `COPY` does | Not built: it needs the number of drivers, and leaves one writer at a time busy. |
| Each producer writes a shard of its own worker | Not built: it saves 1 GB beside a close's 30 to 50, but inherits the source's skew. |

On 400 workers the table now has 227 shards of at most 130,581 rows. Beside all three writes **at once**, the close took 6.1 s with a p99 of 3.8 and no repeated attempt, against 5.5 to 6.2 s and 3.4 to 4.1 alone. The writes took 4.4, 4.8 and 5.4 s.
That was one run, with other changes too, so it is not this change's own gain. `AssignShardOperatorTest` has the distribution.

## Wrong guesses

- **Encoding, replication or fsync outside the teams' scheduler take the close's time.** The write's 4 GB on 125 disks caused 5 s of I/O wait in 6,900.
- **Three writes in sequence test three writes.** Only the first meets the close.
