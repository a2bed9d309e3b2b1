# A durable query history

## Problem and evidence

The only history was the managers' ring of 100,000 finished tickets. One user's 104,000 lookups replaced every other team's in 48 s. It had no schema change of a connection, no
denied statement and no login, and nothing said who had read a table. The new history had to show each statement once within 10 s through any crash, and to cost the close under 3%.

## Where a record is made

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Coordinators write files, and ship them | A lost coordinator loses its reads. Coordinators have no durable state. |
| One row for each finished ticket | A write that is repeated after a conflict has several tickets, `ALTER TABLE` has inner ones, a batch of 500 inserts has one, and most DDL has none. |
| Store events, and group them in the view | Every search would group 400 days of texts, and a row would change while it is read. |
| One table for each team | Isolation would be physical, but each flush would need 60 tickets. |
| **The managers merge tickets and reports under a statement's key** | Chosen. A commit carries its statements' reports, and the writer's commit removes what it stores. |

The hard case is a coordinator that is presumed lost and returns. Waiting for it breaks the 10 s. Ignoring its later report leaves "failed" for a write that committed, and a second
row breaks "once". The managers therefore keep the key, and a later outcome replaces the stored row.

## Cost

A shared machine whose 8 cores also ran other work, 4 workers, 3,000 clients and 6,000 queries, without the result cache. One coordinator recorded and the other did not, and
closes alternated between them on the same warm cluster. The figures are seconds of CPU time for one close, without the first pair.

| Version | History | Three managers | Coordinators | Workers |
|---|---|---|---|---|
| A log entry for each login, 6 pairs | on | 6.3 to 8.7, mean 7.2 | 10.0 to 12.1, mean 11.0 | 163 to 201 |
| | off | 3.7 to 6.6, mean 5.0 | 7.5 to 12.2, mean 9.6 | 147 to 187 |
| Logins in the batch of 250 ms, 4 pairs | on | 4.5 to 5.9, mean 5.1 | 8.6 to 11.5, mean 9.7 | 150 to 199, mean 177 |
| | off | 4.1 to 5.1, mean 4.8 | 8.8 to 10.6, mean 10.1 | 164 to 198, mean 183 |

The workers' noise is far above 3%, so their part was read from the tickets instead: the history's writes and all compactions took 0.13 s for each close. The first version cost about 2% of
a close. The second costs about 0.2%, which is less than this method resolves. Its price is that a crash can lose 250 ms of logins.

No write of the history waited for admission, and the longest ran for 1.3 s. A row of the close took 607 bytes in each replica, of which 512 are its SQL.

Short statements pay more. 40,000 lookups by 16 clients took 33.3 to 41.0 s of CPU time in all nodes with the history, and 29.0 to 32.4 s without. That is about 15%, or 0.1 ms for each
lookup, half of it in the three managers. It was not optimized.

With 4.5 million rows, a search for a text took 78 ms, the latest 200 rows 24 ms, and the usage by month and user 39 ms. `ERASE TICKETS` took 7 and 9 s, because it rewrites the table.

## Wrong guesses

- "Restart the cluster to switch the history." Three closes after a start took 93, 29 and 22 s of CPU time at a quarter of the scale, so the compiler hid everything else.
- "The records are the managers' cost." They were 4% of the managers' samples. The 3,000 logins, each with a log entry of its own, were the cost.
- "The tables can have the default shard count." The first login can create them while workers still register, and later tables would inherit their count. They have 4 shards.
- "A team may create the schema." It may in a local cluster, where all first tests ran. The test with credentials found that the history was never written there.
- "Held statements are small." 3,000 `GRANT`s with long comments in one transaction ended a coordinator of 128 MiB. They now count toward the team's memory.
- "A backlog is many records." The writer paused for 2 s unless 1,000 waited, but a page holds 128 long statements. Fifty literal `INSERT`s a second beside a close got 1,412 refusals in two
  minutes. The writer now watches the outbox's bytes, and only 4,096 characters of such an `INSERT` are kept. With 42 a second beside two closes, none was refused.
- "Existing tests will not notice." With the history on, those that list all shards, search the workers' files for a deleted literal, or expect `CREATE TABLE AS` to show as `INSERT` failed.
  `gangway.shards` now omits the history's healthy replicas, and most cluster tests run without it.

The [limit of each team](query-history-limit.md) and the [backup](query-history-backup.md) came later.

## Open

- An administrator can delete rows.
