# Check a ticket's privileges when it runs

## Problem and evidence

0.2.0 authorized an HTTP statement once, at submission. With its team paused, a `SELECT`, a `DELETE` and a `TRUNCATE` all
ran after their privileges were revoked, and a dropped user's `DELETE` ran too. A connection checked again, but only after
the query had succeeded, so a failing cast could still quote a revoked value. A user was only a name, so a connection of
a dropped user became the next user of that name.

## Options

None was timed; they differ in what they cover.

| Option | Result |
| --- | --- |
| Cancel a team's tickets at `REVOKE` | The managers would need each ticket's relations, and unrelated tickets would fail. |
| Analyze every ticket again at its grant | Correct, but it costs a commit under the grant, and a new plan may not fit the granted vector. |
| Check the analyzed relations against the grant's catalog | No message and no new plan. It cannot cover DDL, whose checks are spread over its analysis. |

## Decision

`Authorization` combines the last two. Queries and writes are checked against the catalog that comes with the grant.
An HTTP statement whose view or table has changed, and all HTTP DDL, is analyzed again. A user has an id, which sessions
and tickets carry. Users of 0.2.0 have id 0, which no later user gets.

An administrator's ticket is marked when it is submitted, and its team cannot see it. Looking the user up when the result
is read would have exposed the result after a demotion. Hiding only the result would have left the error message, which
can quote a value.

## Wrong guess

Relation oids were hashes, which seemed enough. By the birthday bound, 31 bits collide in 9% of catalogs with 20,000
tables, and tools would then show two tables' columns as one. They are now packed from the two halves of the id.
