# Version the rules that replay the Raft log

## Problem and evidence

The log holds commands. Shard placement and admission are computed while they are applied, so a changed rule changes what
a released log means. Before 0.1.0, a new placement rule had stopped every manager with "cannot apply the Raft log"; it
could as well have assigned shards to workers without their files. The only fixture had one worker, where every
placement rule gives the same result.

## Options

Only the last was built. The others fail for reasons that need no measurement.

| Option | Result |
| --- | --- |
| Log results instead of commands | Logs of 0.1.0 still need the old rules. The leader would also have to decide on uncommitted state. |
| Take a snapshot at shutdown | 0.1.0 takes none, and neither does a crash before an upgrade. |
| Log the placement of `CREATE TABLE` | It covers one rule. Write ids are grant indexes, so a changed admission decision also loses commits. |
| A version in each entry, and recorded logs as fixtures | An old rule stays as one branch, for as long as its release is supported. |

## Decision

Each entry carries its leader's format version (d1ea767). That helps only if someone notices a changed rule, so
`ReleasedLogTest` replays 100 simulated logs and one of 40 growing workers, and compares the whole final state.
`ReleasedClusterTest` starts a stopped cluster of 0.1.0 with three managers and five workers.

Nine rules were changed one at a time. The replay test failed for the aging threshold, the earmark, team weights, the attempt
limit, two placement rules and the restart of a drained worker. It passed for the backfill depth and the plan timeout,
which no recorded log reaches. Their constants say that they are part of the format.

## Damage in the last block

An end marker after the last block told damage from a torn write, but it shared that block's sector. A zeroed or truncated
tail, of any length, looked like an intact log, and a lone manager lost confirmed commits without a message. The
synchronized length now goes to a second file, with one unsynchronized write in place of the marker's. After a power failure
that file can lag by the kernel's writeback interval. Closing that gap would cost a second fsync for each commit.

## Wrong guess

The length file was first to identify its log by the checksum of the first block. A restart without new entries writes
the same first block, so a stale length would have reported damage. The log has a random id instead.

## The upgrade to 0.6.0, as a user does it

The fixtures of `ReleasedClusterTest` are small, and cover the cases that their tests expect. So before the release, the
released commits were built again and upgraded on real processes, with only the steps of the upgrade page: 77c59c2 (0.2.0), 130a3823 (0.3.0),
3e01579a (0.4.0) and b42772cc (0.5.0). The new release was the archive of `bin/release`, unpacked outside the checkout. The series ran at 1afabeb1 and
again at d908adbb.

### Method

Each old release created a local cluster of three managers and four workers, with about 600,000 rows:

- Tables of every type and distribution, with extreme values, a hot key, deletes, updates, a `MERGE`, 40 small writes, and added, dropped, renamed and
  widened columns. Others were truncated, renamed, dropped or empty.
- Six views, with `ROLLUP`, a window, `LATERAL`, recursion and date literals.
- Teams with settings, users, grants, default privileges, comments, a committed request id, and three queued HTTP tickets of a paused team.

The old release then wrote a *reference*: a hash of each relation's sorted `COPY` output, the columns, owners, view texts, comments, teams and shard counts,
three pruned lookups, and which relations two users may read. That is 71 items, or 68 for 0.2.0, which lacks `CLUSTER BY`. It made a backup and was stopped, and the
directory was copied. It was started again, and all nodes got SIGKILL while four clients committed inserts and deletes to two tables.

The new release opened both directories, and restored the backup into three workers. In each directory it then resumed the queued tickets, repeated the
request id, and ran `VACUUM FULL`, a snapshot, a layout change and `ADD UNIQUE`. It restarted the stopped one, added a version to the old backup, and restored that
into two workers. The reference was compared after each step.

### Results

| From | Stopped | Killed | Confirmed transactions before the kill, all present | Old backup | Old backup with a new version |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | Equal | Equal | 90 | Equal | Equal |
| 0.3.0 | Equal | Equal | 175 | Equal | Equal |
| 0.4.0 | Equal | Equal | 200 | Equal | Equal |
| 0.5.0 | Equal | Equal | 204 | Equal | Equal |

The counts are those of the second series. The comparison omits the new teams `gangway_history` and `gangway_layout`, and 0.2.0 has no storage limit to compare. No transaction
was partly visible. The queued tickets ran once and in order. The repeated request id changed nothing; from 0.2.0 it gave 23505, as the changelog says.

A cluster of 0.5.0 with TLS and configuration files also opened with its credentials and passwords. `gangway cluster upgrade` refused a running
0.5.0 and left it running. 0.5.0 failed to start on an upgraded directory, and did not damage it. From the archive, the demo answered 6,000 of 6,000 queries correctly,
and a full close of 5 million rows 2,000 of 2,000.

The SQL, `curl`, `load`, `backup` and `restore` examples of 0.5.0's manual ran on both releases, and their outputs were compared. So were all options,
metrics, settings, function names and catalog columns, and 26 words such as `qualify` as identifiers. Every example still works. systemd and Docker were not run.

| Found | Outcome |
| --- | --- |
| `gangway restore --help` failed, because the new `--version` made picocli omit the inherited help options. | Fixed |
| A coordinator that stopped during its warm-up, or during a compaction pass, logged an uncaught exception. | Fixed |
| An HTTP ticket's `cache_hit` was the string `"false"`. Its test used `asBoolean()`, which converts strings. | Fixed |
| A `NOT ENFORCED` constraint is now stored and validated, so a script that adds one twice fails. | An incompatible change |
| `pg_tables` lists the two tables of the query history. | An incompatible change |

### Wrong guess

The stored formats were expected to be the risk, and they had no fault. Every finding came from checking the interfaces against the manual, or from
reading the logs of runs that had passed.
