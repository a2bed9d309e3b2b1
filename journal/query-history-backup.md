# The query history in backups

## Problem

Backups omitted the history, so a restore lost an audit trail that nobody can recompute. Its tables cannot be restored like others: the target has its own
history by then, which at least records the restore, and a row names its team and user by ids that a restore changes.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Restore the tables under another name, like a snapshot's copies | Teams would not see their rows, and neither the retention nor `ERASE TICKETS` would reach them. |
| Replace the target's tables | A restore would erase the target's audit trail. |
| Add the rows in the restore's transaction | A team's key is its creation version, which only the commit decides. |
| **Add the rows afterwards, with the new keys, and skip those that are present** | Chosen. It can fail after the rest was restored, so `--table` repeats it. |

A `statement_id` was a counter from 1, so the saved rows would have collided with the target's, and the writer replaces a row by its id. Ids now follow the managers' clock, with
1,000 for each millisecond. Renumbering the restored rows would have changed the ids that an auditor has noted.

Keys are mapped by name only between different clusters. In the same cluster that would give a team that was dropped and created again its predecessor's rows.

## Cost

On a loaded machine, 2 million rows of 1.1 GB took 17 s to save in a directory and 26 s to restore into two workers with 256 MB each. Repeating the restore added no row and took 15 s.
Counting the teams' sizes in those rows took 0.5 s.

## Test

`QueryHistoryBackupTest`

## Found by an independent test

- Ids that follow the clock are not unique across clusters. With two clusters at 300 statements a second each, a restore took 890 of 2,518 rows for ones that it had, and skipped them. A row is now also compared by
  its time, session and text, and a taken id is negated. Adding the cluster's id to each statement id would exceed the 53 bits that JSON clients keep, and clones share it.
- Three concurrent restores added each row three times. Each now rewrites the oldest stored row, so only one commits. A change of the table's definition would conflict with the history's own writes too.
