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
