# Find what still grows with the table count

## Problem and evidence

On 400 workers, 0.3.0 took 33 s for a month-end close with 5,000 more tables, and 22 s without. Faults and builds ran meanwhile.
To separate them, a cluster of 4 workers on one 8-core VM ran the close beside four writers, alternating between the sizes:

| Tables | Month-end close, s |
| --- | --- |
| 10 | 10.8 to 11.5, after a first run of 12.1 |
| 5,000, with rows | 10.3 to 11.5 |
| 20,000 | 10.9 |

The CPU time of each role was the same too, so the cost of a query does not depend on the table count there. Four other things
did:

1. psql's `\d t` and JDBC's `getColumns` built the `pg_catalog` rows of all tables, and filtered them afterwards.
2. Each statement of a transaction applied all of the transaction's earlier changes again. A restore is one transaction.
3. Catalog chunks, event batches and log entries were sized without their deleted write ids. One could exceed the frame limit,
   and its coordinator then never caught up.
4. A commit of a team with a `storage_limit` summed all tables.

## Options

For the first, a cache of the `pg_catalog` rows would be invalidated by every commit of the writers, so it was not built.
Instead, a scan of a virtual table receives the constants and the join keys that restrict it, and looks tables up by oid.

| ms, beside four writers | 5,000 tables, before | After | 20,000 tables, before | After |
| --- | --- | --- | --- | --- |
| `\d` | 153 to 417 | 180 to 534 | 549 to 647 | 237 to 427 |
| `\d t` | 538 to 874 | 142 to 444 | 2,081 to 2,594 | 292 to 317 |
| `getColumns` | 265 to 586 | 58 to 194 | 1,649 to 2,836 | 172 to 229 |

The console's requests took 69 to 404 ms at both sizes, and were not changed.

For the second, `CatalogOverlay` keeps the transaction's catalog, and applies only the new changes while the committed catalog is
the same. With 8,000 tables, 1,200 inserts into different tables took 36 s, where 374 had taken 60 s. 300 updates took 3.7 s
instead of 18.6.

## Decision

As above. `EncodedSizes` bounds each message by what it encodes, and a commit record above 192 MiB fails with SQLSTATE 54000.
That limits one transaction to about 10,000 non-empty tables of 400 shards. `StorageUsage` keeps each team's total.

The overlay is still rebuilt after each commit of another session. Rebasing only the tables that both have changed would remove
that cost, but needs a second implementation of every change's validation.

## Wrong guesses

The plan cache, compaction planning and manifests were the suspects. None of them showed in the close's time or CPU.
