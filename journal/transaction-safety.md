# Make removals and retries safe without locks

## Problem and evidence

In 0.2.0, a loop that rotated a staging table lost 24 of 288 confirmed inserts. Repeating `BEGIN; TRUNCATE; INSERT; COMMIT` with its request id
emptied the table, because the id covered one ticket and the rest of the transaction committed again. Another team's 104,000 queries evicted an id.

## Options

| Removal of a table's contents | Outcome |
|---|---|
| An exclusive lock, as in PostgreSQL | Tickets would wait for an open transaction, which breaks the bound on admission. |
| Remove only the writes that the statement saw | Serves `TRUNCATE`, but not `DROP` or a swap. |
| List the table's write ids in the commit, as `ALTER … TYPE` did | A compaction fails the transaction. |
| **Require the table's data version** | Chosen. The transaction adds it for every change of a table, so a new kind of DDL can't forget it. |

| Request id | Outcome |
|---|---|
| On each ticket, numbered within the transaction | DDL has no ticket, and a partial match commits a mixture. |
| In the commit, and a repeat gets only an error | Safe, but every client needs code for it. |
| **In the commit, with a digest and the tags of its writes** | Chosen. After 16 statements, equal tags share one entry, so a batch has a small record. |

A full quota refuses new ids. Evicting the oldest would turn a full table into a silent double write.

`REPEATABLE READ` is the same transaction on a pinned catalog. Its writes carry the pinned version as the one they read, so the row
rule gives first-committer-wins with no further code. Privileges are checked on the current catalog too.

## Decision

A table that is written continuously can't be swapped in a transaction block without retries. A single `TRUNCATE` or `DROP` takes effect at its commit, and needs none.

`InterleavedTransactionTest` checks both directions: a commit that would lose a write fails it, and so does a 40001 without a cause.
It passes seeds 0 to 1,999 and 5,000 to 6,999. On 0.2.0, 199 of 200 seeds fail: 7 with a commit that loses a write, and 19 with a retry that
did not take effect exactly once. Most others stop earlier at an unexpected reply, for which the refusal of `REPEATABLE READ` suffices.

The fault harness now rotates a table that is being written, repeats whole transactions, and compares two reads of a snapshot. A run with 32 faults of 12 kinds had 383
confirmed rotations or repeats, 76 compared snapshots and no violation.

## Wrong guesses

- **The data version at the first read is enough.** The quick set passed, but 9 of 2,000 seeds failed: another transaction altered or swapped the table between the copy
  and the `DROP`. The guard now also starts at the definition that was read, and covers the table that had the same name then.
- **The time zone is part of a statement.** Drivers take it from their host, so a retry from another machine was refused. It counts only for a read that joins a ticket.
- **A transaction whose lease has expired can still read its own writes.** That worked only because aborted files were deleted late. Once they went at once, the read
  blamed healthy workers eight times. It now gets 40001 before it is planned.
- **Every deleted id belongs in the commit.** Seed 5,350 updated a row that its own transaction had inserted, and failed beside a `TRUNCATE`. A transaction's own rows are now left out.
