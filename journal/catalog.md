# Make a catalog commit cost what it changes

## Problem and evidence

Every earlier run had nine tables. With 2,566 mostly empty ones on 400 workers and four inserts per second, 0.2.0 changed
leader 405 times in nine minutes, and an idle lookup's p99 rose from 83 to 4,470 ms. Each commit copied the table map twice.
Each table stored three replicas for each shard, and repair planning and manifests visited all of them after any commit, under
the lock that also serves Raft. `LeaseStarted` carried the whole catalog in one frame.

The target is 20,000 tables of 400 shards with 5 million segments, 200 commits and 30,000 grants per second.

## Options

Only the chosen representations were built. The figures for the others are estimates.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Maps | Mutable maps with an undo log: grants, transactions and snapshots all need old versions | PCollections' trees, whose order is deterministic |
| Writes | A list per shard: 120 MB of references on each of 55 nodes | One packed record per write, and shard summaries that are cached at first use |
| A new replica | List its missing files: one move would touch 20,000 tables | An assignment version and a table id cursor |
| Missed files | In the write's record: removing a replica would have to find them in all tables | In the assignment, so that they go with it |
| Manifests | A journal of file changes per worker: 150,000 entries per second, and state to rebuild after failover | One queue of changed table ids. A write that all replicas have needs no entry for workers. |
| Catalog for a new lease | Exactly the lease's version: a new leader would need every such version | Any newer version, with commands withheld until it is loaded |
| A grant's tables | In the log: a cost for each of 30,000 grants per second | The worker reads them from the plan that it already has |

`LargeCatalogBenchmark` has 3 manager processes, and 400 workers and 50 coordinators in one JVM. Its commits have 250 shards and
10 columns, and 600 clients request grants beside them. Each row adds one change:

| Change | Machine | Grants per second before | After |
| --- | --- | --- | --- |
| Encode a change once for all coordinators (bd66ed0); 2,000 tables, one run each | 8 shared cores | 371 | 8,812 |
| None: the same code with 20,000 tables | 32 cores | | 10,551\*, 25,685, 25,906 |
| Send large event batches from another thread (b1ef535), alternating, with a 20 ms pause goal on both sides | 32 cores | 16,295\*, 29,162, 22,177 | 33,586, 28,188, 28,566 |

\* The host withheld 100 to 270 CPU seconds from these runs.

The longest step under the lock, with disk syncs and collections, was 79 to 105 ms with G1's default pause goal and 30 to 68 ms with
20 ms. Those runs did not alternate, so the goal's own effect on the grant rate is unknown.

| Measurement, three runs on 32 cores | 10 tables | 20,000 tables |
| --- | --- | --- |
| Leader CPU per commit, ms | 4.8, 1.8, 2.2 | 0.9, 0.9, 0.8 |
| per `CREATE` and `DROP TABLE`, ms | 1.7, 0.6, 0.7 | 0.9, 0.4, 0.4 |
| per grant, µs | 37, 19, 24 | 32, 18, 18 |
| Leader's death to the next grant, s | | 0.3 to 0.4 |
| Rejoin with the disk, and without, s | | 4.7 to 6.5, 3.6 to 14.9 |
| 49 coordinators start together, s | | 11.2\*, 3.3, 3.1 |
| Slowest grant after a worker's loss, and after an addition (b1ef535), ms | | 71, 107, 72 and 76, 81, 100 |

The small catalog looks dearer only because its JVM is still compiling: loading 20,000 tables is also a warm-up.

A ten-minute run with 16 coordinators, on 8 cores of a machine with a load of 50 to 110, made 14,670 grants and 200 commits per second
without a leader change. Its longest step took 277 ms. On real processes with 8 workers on that machine, the lookup's p99 beside four
writers was 32 ms with three tables, and 28 and 19 ms with 10,000 tables of 400 shards. Single-row inserts ran at 880 and 977 per second.

## Decision

As in the first table. A move now completes only when all tables of its group are copied, so one file that no replica has keeps an
old replica of that shard until its table is dropped. Tables without a key share placement, so small ones start at a shard that
depends on their id.

A file is pinned only by readers between its write id and its removal. A long reader therefore keeps one version of its own tables, where it kept
every version of all tables. After two workers of a shard die, repair starts in 4.5 s instead of 60. With 2 of 5 workers dead, 30 tables of
400 shards took writes again after 17 s, probably mostly in throttled rounds of moves. A write spreads its attempts over 20 s
meanwhile, at the cost of delaying the tickets behind it in its team's queue.

The grant rate misses its target by 5% at the median. The leader's profile is now flat: the ticket history and
encoding the log entry each take more than the catalog. Two entries in flight would be the next thing to try. A restarted manager
replays its log in one step, which took long enough in the ten-minute run to fail liveness probes.

## Wrong guesses

- **Once a commit is cheap to apply, it is cheap.** With 50 coordinators, 9 of 10 samples under the lock were the same event being encoded again.
- **Persistent maps make DDL independent of the table count.** `CREATE TABLE` still collected the object ids of all relations, and `DROP` and the end of a
  session searched all relations and views.
- **Nothing reads an aborted write.** A session whose coordinator lost its lease did, and blamed the workers for the missing files. Keeping such
  files for 30 s (04b0ab6) was reverted in favor of a 40001 at the transaction's next statement (d6e673f).
- **A random test of moves with replayed messages covers stale messages.** With four seeds it passed without either staleness check. A scripted move away and back catches both.
