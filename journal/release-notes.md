# What each release added and fixed

The [changelog](../CHANGELOG.md) has their required actions and incompatible changes. These notes ask nothing of users.

## 0.6.0

### Added

- [Hot keys](../docs/manual/table-design.md#hot-keys) spread by themselves, and a table's [shard count and distribution](../docs/manual/layout-changes.md) change while it is read and written.
- [Racks](../docs/operations/racks.md): each shard has replicas in three, and a commit needs two.
- The [queue order](../docs/manual/tickets.md) `fair`, priorities, and an expected start, finish and progress for each ticket.
- A [result cache](../docs/manual/result-cache.md).
- [Named snapshots and time travel](../docs/manual/history.md), `RESTORE TABLE` and `UNDROP TABLE`.
- Incremental [backups](../docs/operations/backup.md) with versions, which all workers write to [object storage](../docs/operations/object-storage.md).
- [Enforced keys and checks](../docs/manual/constraints.md), `ON CONFLICT`, `RETURNING`, and serial and identity columns. A driver's [batch](../docs/manual/change-feed.md) runs as one write.
- `COPY` of Parquet from and to object storage. Nested Parquet values load as `jsonb`.
- [Materialized views](../docs/manual/materialized-views.md), [SQL functions](../docs/manual/sql-functions.md), `QUALIFY`, `IGNORE NULLS` and `approx_count_distinct`.
- [Upgrades and rollbacks](../docs/operations/upgrade.md) of later releases, [changes of the managers](../docs/operations/managers.md) and new [certificates](../docs/operations/certificates.md), all without a stop.
- A durable [history](../docs/manual/query-history.md) of queries, logins and usage; [roles](../docs/manual/users-and-grants.md) and read-only users; [sign-on](../docs/operations/sign-on.md) by LDAP and OIDC.
- [`ERASE TICKETS`](../docs/manual/erasure.md), a [profile of a close](../docs/operations/profiling.md), and `bin/test --fast`.

### Speed

[Benchmarks](../docs/benchmarks.md) has the figures.

- Stages get tasks and workers by their work, and a busy small cluster runs a shuffle's stages on one worker.
- Shuffles send fewer bytes: semi and anti joins move only keys, a large top-N first agrees on a bound, and pages between hosts are compressed.
- Ranks, running totals, `lag`, `lead` and exact percentiles of one huge partition run on many workers.
- Joins on a band or a quotient, joins on ids that follow the row order, a `CASE` of many constants, and `count(DISTINCT)` of long strings are faster.
- Sums of `greatest`, `least` and `abs`, joins on inequalities, and `min` and `max` of text need less CPU time.
- A small write gets the CPU like a short query, so a feed keeps its rate during a close. One-core workers compile in idle time.
- Coordinators correct their estimates by each team's recent runs, and choose replicas shortly before admission.

### Failures

- Retries no longer amplify congestion. A window bounds the pages in flight, and heartbeats pass them.
- Plans avoid a host or rack that is silent, slow or loses packets, and repair yields to running queries.
- A host with a slow link is avoided. Connections between nodes use Reno where the host's default is BBR.
- A `COPY` of any size is repeated after a fault.
- With one of three managers down, a planned restart of another no longer waits for the third.
- A stopping coordinator delivers the responses of finished statements.

## 0.5.0

### Other fixes

- Queued tickets survive a coordinator's stop and a restart of the cluster, in order and also if its workers start late, and cannot exhaust a coordinator's heap.
- A coordinator's planned stop waits for a client that reads its last rows slowly. Writes wait for workers that crash together with the leader.
- A failover no longer adds an earlier loss of quorum to the run time of queries and the age of request ids.
- A statement outlasts the congestion after a machine's loss, and a running read with a request id finishes without its coordinator.
- Workers keep the files of an absent manager's last state beyond 24 hours, and no longer keep every file that is replaced meanwhile.
- A write whose completion runs out of the coordinator's heap fails with 53200. It hung and kept its threads.
- A commit of millions of files no longer makes the managers replace their leader repeatedly.
- Files that only a snapshot or a stopped manager needs are repaired and moved, also if it stopped while it caught up. A transaction can commit after a worker's planned restart.
- A coordinator keeps serving through a forced recovery, and no manager needs an empty directory after an upgrade from 0.3.0.
- `DISTINCT` of long strings and large `DELETE`s no longer exhaust a worker's heap. Large writes from `generate_series` succeed.
- `EXPLAIN (ANALYSE)` is accepted.
- `EXPLAIN ANALYZE` works in a busy team, `pg_dump --schema-only` without `--schema`, and a view on `pg_temp.t`.
- A large commit no longer ends the managers. A leader that coordinators or workers cannot reach hands over to one that they can.
- A large commit is no longer sent again while it is processed, which cost leases and caused elections on busy nodes.
- An unused connection no longer retains an old catalog version on its coordinator.
- Large `MERGE`s, deletions or wide inserts beside an open snapshot no longer end the managers. Beyond 64 MiB of their history, concurrent writes to the tables of the team that has most can get 40001.
- A `COMMIT` no longer counts the copies that were damaged while its transaction was open, and gets 40001 if too few remain.
- Dozens of concurrent aggregations no longer exhaust the heap of a small worker.
- An unreadable sector is repaired like other damage. A full disk or a lost file no longer stops the repair of other replicas.
- A backup finishes beside steady writes, and saves the other tables if one is damaged. Wide rows and large catalogs can be restored.
- A backup no longer contains the value of `ADD COLUMN … DEFAULT` after it was erased.
- `VACUUM` returns only when the erased rows are gone, or fails with the cause. It and `ANALYZE` finish beside repeated schema changes.
- Functions can be cancelled within one huge value, and such calls of several teams no longer keep another from the CPU.
- A table swap no longer causes false conflicts for a queued `UPDATE`, or after `ROLLBACK TO SAVEPOINT`.
- Writes commit without a worker whose disk hangs. With TLS, a machine that hung and was reset is reachable as soon as its nodes restart.
- A write no longer hangs after a reset connection between workers, and scans of many text columns no longer exhaust a small heap.
- A rename no longer corrupts the exported text of a view that reads `gangway.schema.table`.
- A view's `regclass` literal follows a rename of its table, and ignores a later table of that name. The name in `pg_relation_size('t')` is such a literal.
- A mostly NULL text column with a few long values no longer fails reads, writes or `VACUUM`.
- psycopg reads the rows of a binary `COPY`, and asyncpg copies a query with arguments.
- `TimeZone` accepts `EST`, `MST` and `HST`.
- `COPY` quotes an infinite date that equals the NULL text, and `ON_ERROR ignore` skips a short row with an invalid value.
- A group or sort key is matched despite an implicit cast, and in a call that has a subquery.
- Errors and `EXPLAIN ANALYZE` no longer reveal the rows that a view hides.
- `gangway load` accepts doubled quotes, partition directories with text values, and files that fastparquet wrote or appended to.
- A clock step no longer delays a coordinator's stop or counts as a wait. A restore and a user's promotion are logged, and a full disk leaves no partial audit line.
- Neither a stalled HTTPS download nor a DNS outage blocks a coordinator. Logging resumes after a failed rotation.
- A result on a live but unreachable coordinator gives 503 instead of 410.
- `/health` returns 503 on a coordinator that reaches no worker, and its HTTP tickets move to the others.
- A restore includes the settings of the restoring user.
- A condition above `EXCEPT`, a subquery's `WHERE` and a recursion under `CASE` fail less often for rows that the query does not need.
- A join key that has a scalar subquery, or that parses text under `CASE`, no longer needs a nested loop outside `LATERAL`.
- The scales of sums and quotients, the digits of floats, and errors in simple subqueries that no row needs follow PostgreSQL more closely.

### Costs

[The cost of the fixes](cost-of-fixes-0.5.0.md) has the measurements.

- Preparing a statement with untyped parameters, and each statement under a request id, take one more round trip to the managers.
- The `COMMIT` of a transaction block reads the files of its earlier statements again.
- On a lasting partition, a statement fails up to 5 minutes later.
- A statement that joins catalog tables with stored ones is planned twice, and cannot keep its finished splits.
- A subquery that is correlated with a view that calls a volatile function can be much slower.
- A view's joins are not reordered with its reader's if the reader filters it by a function of a date; a range can be faster.
- In a branch of `CASE` that is taken, a subquery that divides or parses can fail for the same rows as outside `CASE`.
- In a very large query, a subquery that divides or parses in several operators can fail in a branch that no row takes.
- During a commit above 8 MiB, a leader that hangs or loses power is replaced 3 s later for each 8 MiB, and at most 24 s later.
- Replaced files are deleted about 2 s later.
- A lone manager synchronizes twice for each write. Sums over mixed scales are slower.

## 0.4.0

### Speed

[Benchmarks](../docs/benchmarks.md) has the figures.

- A selective table restricts the tables that it joins before they are shuffled or grouped, also through text keys, outer joins and chains of joins.
- As-of lookups, and `OR` in the condition of a left, semi or anti join, take linear time.
- Joins and grouping on text and composite keys, `DISTINCT` aggregates, sorts, windows, numeric division, date arithmetic and most text functions are faster.
  `LIKE` with a rare literal is slower. Floating-point window statistics can differ in their last digits.
- Nodes [warm up](../docs/operations/jvm.md#warm-up) while they are idle after a start. That makes their initial heaps resident: about 10 GiB for a default local cluster.
  A worker's heap then grows only if its live data needs it.
- Wide shuffles send fewer messages and bytes, and a shard is read from the replica with the shortest run queue.
- Managers write their log outside their lock, and catalog queries about one table no longer visit all tables. Small inserts into wide tables use fewer workers, and loads use less CPU time.

### Teams and failures

- Short queries finish earlier in a close, and weights hold among many busy teams. A team with little load starts at once, even beside a step that cannot be interrupted.
- The tasks of a query take turns on a minimal vector, so the floor no longer limits the size of its shuffles.
- One team can no longer stall others through a coordinator's threads, the plan cache or a worker's garbage collections.
- `storage_limit` stops a write while it runs. The quota of temporary files follows the free disk space.
- Concurrent `MERGE`s of up to a million rows conflict only if they share a key.
- A paused, cut-off or partly connected machine can be avoided after 1.5 s. Verdicts wait longer after false alarms, which are usual on hundreds of busy workers.
  There, the retries after a machine's loss can [congest the network](../docs/benchmarks.md#large-clusters), and some queries then fail with 40001.
- A query no longer waits a minute for a machine that has restarted, loses a file because its shard has returned to a worker, or loses the last pages of a stopping worker.
- A catalog message could exceed the frame limit, after which a coordinator never caught up. A commit record above 192 MiB is now refused (54000).
- A file without any replica no longer blocks `DROP NODE`.
- Nodes refuse a node of another cluster. A waiting client is told when the managers have no leader.
- `cpu_ms` includes cancelled queries, and `gangway.nodes` has a `version` column.

## 0.3.0

### Added

- **Transactions.** [`REPEATABLE READ`](../docs/manual/transactions.md). Writers of different rows no longer conflict, and
  the server repeats a conflicting autocommit or HTTP statement.
- **Tables.** [`CLUSTER BY`, `ANALYZE` and `VACUUM`](../docs/manual/table-design.md). Rows are clustered by time and
  distribution key by default. Compaction runs beside updates, and reclaims deleted rows and dropped columns.
- **Teams.** A seventh promise, [team isolation](../docs/architecture/promises.md#p7-team-isolation): teams have equal shares of
  memory, temporary files and coordinators. Admission follows recent use over weight, and `storage_limit` bounds a team's tables.
- **Failures.** Long reads continue in [splits](../docs/architecture/failures.md#splits) while workers fail. All coordinators avoid a
  partly connected worker. Nodes [finish their queries](../docs/operations/deployment.md#restart-a-node) before they stop, and
  `ALTER NODE … DRAIN` accepts a coordinator. A read whose result was lost runs again when its request id is resubmitted.
- **SQL.** `pg_input_is_valid`, `ALTER VIEW … RENAME COLUMN`, `ALTER USER … SET`, `GRANT CREATE ON DATABASE`, `AND CHAIN`, binary
  cursors, and volatile `WITH` items with several references. Every view is a security barrier.
- **Clients.** asyncpg pools, `pg_dump --schema-only`, single-byte client encodings, `DateStyle = 'ISO, DMY'`,
  `IntervalStyle = 'iso_8601'` and any `extra_float_digits`. `pg_catalog` has what Npgsql, Metabase, DBeaver and DataGrip are known to
  read, but those four clients were not run.
- **Loading.** Directories, Hive partitions, Parquet lists, Brotli and `FLOAT16`; UTF-16, percentages, camel-case headers and
  `--pad-rows` for CSV.
- **Operations.** `gangway restore --table`, and a [log](../docs/operations/monitoring.md#logs) of DDL and grants with their user.
  The console searches and pages tickets. It and `EXPLAIN ANALYZE` show each operator's rows and time.

### Fixed

- `FILTER` guards its aggregate's arguments, and `CASE` and `coalesce` guard a correlated subquery.
- `LIMIT 0` runs nothing, and an uncorrelated `EXISTS` ends an unbounded recursion.
- `generate_series` accepts numerics beyond the range of a double.
- Wide rows and very large expressions count against query memory. A query that lacks memory or disk space only because of
  others is requeued.
- A shard with one live replica is repaired after 4.5 s instead of 60 s, and a write waits for that.
- Paused managers no longer mark workers dead, late workers no longer fail queued HTTP tickets, and a truncated replica no longer
  causes XX000.
- `/metrics` answers without a manager leader, so the alert for lost managers can fire.
- `gangway load` reports a malformed Parquet dictionary instead of hanging.

### Performance

[Benchmarks](../docs/benchmarks.md) has the figures. These parts were reworked:

- Scans skip rows by key, by date and by functions of a date, and segments are packed by bits.
- Joins on sparse ids, text, validity periods and `OR`; row-valued `IN`; `EXISTS` with an inequality; grouped `WITH` items.
- `DISTINCT` aggregates, windows and queries for the latest rows of each key.
- Numeric division, numerics without a scale, intervals, `ILIKE`, regular expressions and JSON access.
- Small writes, long `INSERT … VALUES` statements, and commits in a catalog of many tables.

The planner no longer depends on Calcite.

## 0.2.0

### Added

- `MERGE`, `SELECT INTO`, `ON COMMIT DROP` and `SET (a, b) = (SELECT ...)`.
- Interval qualifiers in casts, rows cast to text, and `text::bit(n)::bigint`.
- Sorting, subscripts and `#-` for `jsonb`, and `jsonb_set`, `jsonb_insert`, `jsonb_pretty` and `json_to_record(set)`.
- `crc32`, `crc32c`, `get_byte`, `random_normal`, and the optional arguments of `array_sort`.
- Lookahead, lookbehind, mixed greediness and non-ASCII word boundaries in regular expressions.
- `ALTER DEFAULT PRIVILEGES IN SCHEMA`, which grants access to future tables and views.
- The built-in functions in `pg_proc`, and `information_schema.character_sets`.
- SCRAM channel binding.
- `--log-file`, which rotates a node's log.
- The JVM option `gangway.temp_file_limit`, a node's limit on one query's temporary files.

### Fixed

- A join condition no longer ignores `a.x = a.x`, and each aggregate of `random()` reads its own values.
- A correlated subquery no longer confuses equal outer values such as the intervals `1 month` and `30 days`.
- A table created from `CASE WHEN c THEN amount END` no longer rounds later rows, and `char(n) UNION NULL` keeps its padding.
- Regular expressions capture the same groups as PostgreSQL's.
- `nullif` of a date and a timestamp has the type of its first argument.
- A cancel request or `statement_timeout` also stops analysis and planning.
- One long function call can be cancelled, and psycopg 3 reports no error for a cancel request over TLS.
- A queued HTTP statement no longer fails with 40001 when its table is altered, nor does a write when a table that it
  reads gains or loses other columns.
- A queued write no longer fails with XX000 when its shards move to other workers.
- Repeating the request id of a write that lost a conflict reports 40001, not 57014.
- An error message that quotes a long value is truncated to 8,192 characters.
- The session of an unreachable client ends after five minutes.
- `gangway restore` checks its row counts against the backup.
- A worker that has lost its `membership` file quarantines its segments, so that another cluster cannot delete them.
- A worker can hold more segments than `vm.max_map_count`.
- A local cluster with more than 3 workers per core runs them under `nice`.
- A manager detects a truncated, zeroed or deleted log without the help of other managers.
- A coordinator that keeps running through `gangway recover` registers again, instead of stopping the managers.
- `gangway cluster start` accepts a draining worker, and an invalid `--managers` no longer makes its directory unusable.
- The files in the release archive belong to root.

### Faster

[Benchmarks](../docs/benchmarks.md) has the figures.

- Joins, aggregations, range joins, queries for the latest rows, wide sorts, percentiles and large spills.
- JSON access, casts, regular expressions and string functions.
- `COPY` parses one stream on several cores, and `gangway load` and `restore` send columns instead of text.
- Wide shuffles and gathers take two steps, so a worker of a large cluster has far fewer connections.
- Workers run a team's queries shortest first, and one team's flood delays the other teams less.
- Scans move to less loaded replicas, and a restarted worker's share rises gradually.
- A cursor's next rows are encoded while the client processes the previous ones.
- Retained HTTP results are kept on disk, so they no longer make other results spill.
- Managers grant wide queries faster, and compress finished tickets.
