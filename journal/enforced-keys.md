# Enforce keys in the table writer, and run a batch as one write

## Problem

0.5.0 refused enforced keys, `ON CONFLICT` and `RETURNING`, so ORMs and change feeds did not work. Each single-row `UPDATE` of a driver's batch was a
ticket of its own. The targets: no key stored twice, 30,000 upserts per second on one connection, 50,000 beside the close, and a cost that stays
nearly level as the table grows tenfold.

## Options

Only the chosen options were built. The others were rejected by argument.

| A duplicate is found by | For | Against |
|---|---|---|
| An anti-join in each statement's plan | No new operator | One rule for each statement kind; `COPY` and restores have no such plan |
| A key index on each worker | Level cost for any key | A second structure to replicate, repair and keep for snapshots |
| **The table writer, from the value indexes** | Every write passes through it; no new state | The key must contain the distribution key. Random keys cost one probe per row group. |

| Concurrent writers of a key | For | Against |
|---|---|---|
| Lock it | PostgreSQL's 23505 | A ticket would wait for an open transaction |
| **Compare key hashes at the commit** | `MERGE` already does | The loser gets 40001. Beyond a million keys, ranges are compared. |

| An upsert or a batch runs as | For | Against |
|---|---|---|
| A `MERGE` from its rows | Subqueries work | A key may occur only once; no row count per statement; planning and a join for each batch |
| **An operator of the writer** | The order of the statements holds; one lookup serves the change and the key check | No subquery, and no change of the shard |

An error in a batch is located by halving. Having the writers name the statement would be faster, but they fail in parallel, and only the first error in
statement order is right.

A sequence has no cache: a commit takes a few milliseconds, concurrent requests share it, and values rise across sessions, which applications assume.

## Measurements

`bin/feed` with one JDBC connection and transactions of 5,000 upserts, on the default cluster. Client and nodes shared 8 cores of a busy machine, so
these show proportions only. Rates are the medians of three runs of 3 s, and CPU is the median of the workers' time per batch.

| Keys | 5 million rows | 50 million rows |
|---|---|---|
| Rising with the load order | 58,000 rows/s; 28 ms | 51,000 rows/s; 41 ms |
| Scattered | 55,000 rows/s; 36 ms | 31,000 rows/s; 109 ms |

So the cost is nearly level for rising keys, and not for scattered ones. In single runs on 500,000 rows, psycopg's pipeline gave 57,000 rows/s, and JDBC
9,000 to 11,000 where each 256 statements need a ticket: with autocommit, for `UPDATE`, or for an upsert that adds to a total.

[Benchmarks](../docs/benchmarks.md#writes) has the rates on an idle machine, and beside the close.

| Change | Gain, in single runs |
|---|---|
| Compaction of keyed tables works | Adding upserts with autocommit: from 5,400 to 6,400 rows/s |
| The key check reuses the upsert's lookup | The second scan was 45% of the writer's time. |
| `RowLocator` filters ids before it searches | From 41% to 11% of the workers' samples |
| The last two, and a binary search in index pages | Adding upserts: from 6,400 to 8,800 rows/s. Scattered upserts on 10 million rows: from 18,700 to 30,400. |

With the commit's key check removed, the transaction model and 8 of the 16 cases of `EnforcedKeyTest` fail.

## Wrong guesses

- A batch does not reach the server whole: the JDBC driver sends `Sync` every 256 statements. So upserts that cannot fail later are checked at once and
  buffered to the commit. Other statements remain bound by one ticket for each 256 rows.
- The first feed slowed down as it ran, and had 601 segments: compaction of keyed tables failed, because its writer hashed keys that it had no
  columns for. No test had compacted such a table. `keys.slt` now does.
- The lookup was expected to dominate. Locating earlier deletions in compacted segments took more, because hot rows are deleted again and again.

## Not built

A Bloom filter per row group, or hash ranges within a shard, would level the cost of random keys. The optimizer does not use keys yet.
