# Audit of the promises

## Problem

The fault harness was written before several features. A model that wrote neither the product nor the harness listed
what the requirements, the README and `docs/` promise, and compared the list with what the harness records and checks.

## Promises and their checks

A name that ends in `Check` is part of the history checker, which runs under load and faults. A name that ends in `Test`
is one fixed scenario.

| Promise | Check | Gap |
|---|---|---|
| P1: a team stays within its limit on each worker, also after the limit is lowered | `LimitCheck`: every audit entry, ledger reads, workers' peaks | Workers report their own threads. A lowered limit is checked only in the ledger. |
| A grant is all or nothing, and a queued query holds nothing | `GangReservationTest`, `WideQueryAdmissionTest`, the simulator | The history has no vectors. It shows a deadlock only as a P5 violation. |
| P2: no failure for lack of threads | `LimitCheck`: `violation_count`; `OutcomeCheck`: allowed SQLSTATEs | A restart resets the counter, which is read every second. |
| P2: a complete, correct result or an error, also after the first row | `OutcomeCheck`: month-end answers against DuckDB's, a 30,000-row stream, HTTP results | No query spills. Two-step exchanges fail only in `WideExchangeTest`. |
| A query that has sent no row survives a worker's loss | `peak`, `WorkerFailureTest` | `OutcomeCheck` accepts a retryable error within 15 s of any fault. |
| P3: a ticket survives failover, in order; HTTP tickets survive their coordinator | `TicketCheck`; `ManagerFaultTest` with 3,000 queued | Only HTTP tickets are recorded. Those of connections: `CoordinatorFailureTest`. `backfill`: `AdmissionPolicyTest`. |
| A request id runs its statement once | `TicketCheck` and `WriteCheck` | Closed: only HTTP repeated a request. |
| P4: reclaim within 10 s, and no double grant | `ReclaimCheck`, `LimitCheck` | The ledger's bound is skipped when two managers fail, as the promise allows. |
| P5: a bounded wait at any width | `OutcomeCheck`: 60 s; `DesignComparisonTest`: the proven bound | Four workers cannot show starvation at width 400; only the simulator does. |
| P6: confirmed writes last; writes and transactions are atomic; a failed write stores nothing; a read sees earlier writes through any coordinator | `WriteCheck` | Closed: no `MERGE`. Savepoints: `TransactionTest`. No `COPY` above its 8 MiB retry limit runs under faults. |
| Of two conflicting writes, one gets 40001 | `WriteCheck`: counters | Closed: no `MERGE`. |
| Compaction and repair keep values; damage gives an error, never a wrong value | `WriteCheck`, corrupt disks | Closed: rows had only integers. Other types are not written under faults. |
| A confirmed schema change is visible everywhere | `OutcomeCheck` | A change of unknown outcome is not read back. |
| Nodes rejoin with empty, stale, corrupt or full disks, and nothing is left reserved | `RecoveryCheck` | `fsync` matters only in the power losses on separate machines. |
| A disconnect, cancel or timeout frees the threads | `CancellationTest`, `QueryLifecycleTest` | Under faults, only `max_run_time` and the simulator's cancels. |
| Safety does not depend on clocks, or on the order of messages | The simulator | Real processes get no clock skew. |
| A backup is one version; draining and rolling restarts lose nothing; forced recovery | `BackupTest`, `ReplicaMaintenanceTest`, `RollingRestartTest`, `ManagerFaultTest` | None is combined with random faults. |

## Gaps that were closed

- **`MERGE` and request ids.** A new client inserts, updates and deletes a batch with three runs of one `MERGE`. It sends
  each on two connections with one request id, so a second execution would advance the batch too far. Every second
  increment of the counters is a `MERGE`.
- **Nullable text.** Compaction corrupted such columns until b144c76, and hundreds of faults had missed it, because the
  written rows had only integers. Each row now has a text value, NULL in a third, that every read compares.
  With b144c76 reverted, one minute gives 43 violations. A first draft had 1 KiB values in every batch, and short soaks
  flagged single samples of a worker's heap: 17 MiB, then 12 again. The values now shrink over the first 300 batches.

## Findings

Each campaign had the same fault seeds: `random` on eight clusters, and 22 faults on separate machines. No run showed a
wrong answer, a lost or partial write, a lost ticket or an exceeded limit.

| Commit | Random faults | Violations | Violations on separate machines |
|---|---|---|---|
| d974921 | 565 | 5 | 3 |
| 5e56ff5 | 569 | 0 | 0 |
| b36d8ce | 565 | 0 | 0 |

| Report at d974921 | Cause | Result |
|---|---|---|
| XX000 from a write, 5 reports | At its grant, a plan was checked against the replicas that it scans, but not those that it writes. A writer whose shard had moved had no replica. Adding a worker while an `INSERT` is queued reproduces it. | Fixed in 5e56ff5. |
| 57014 without a fault, twice, and once in the soak | A conflict that the session found before the commit cancelled the write's ticket, so a repeated request id lost the 40001. | Fixed in b36d8ce. The campaign at 5e56ff5 did not report this race, so the evidence is the new case in `TransactionTest`. |
| A client timeout after 180 s | The test was wrong. The query sleeps until `max_run_time`, which applies to each grant. Faults ended six grants before their 30 s. Outside a 70 s pause of its coordinator, it never waited over 4.4 s. | For that query, b36d8ce excludes grants that a fault ended, and accepts a timeout only under a grant of less than 30 s. The same history then passes. |
| The soak counted 1,283 segments, with a limit of 1,246, and then 711 | A compaction yields to any open `UPDATE`, `DELETE` or `MERGE` of its table. One table's failed six times in the 23 s around that sample. | Not fixed, and the test is unchanged. Nothing bounds the delay, so a table that always has an open update is never compacted. |

`peak --scale 0.2 --pairs 3` at d974921, on one machine of 8 cores, had no wrong or failed query. Its p99 ratios were
0.94, 0.69 and 0.82, which shows that noise on so few cores exceeds the cost of the kill.

The change to the P5 check in b36d8ce had a second reader. It keeps the limits, applies only to the sleeping queries, and
its four planted violations are caught.

## Release 0.4.0

Another model that had written none of the product repeated the audit, on virtual machines with 6 or 8 cores. No run showed a
wrong answer, a lost or partial write, a lost ticket or an exceeded limit. [Benchmarks](../docs/benchmarks.md#faults) has the times.

| Run | Commit | Result |
|---|---|---|
| `soak` | Before acc8c9c2 | **33 requests over 60 s** |
| `soak`, with that seed and a new one | acc8c9c2 | Passed |
| `reclaim`, `reclaim --silent`, `peak` | acc8c9c2 | Passed |
| `random`, 544 faults | acc8c9c2 | No violation |
| The simulator, from seed 911000000 | acc8c9c2 | **A violation of P6** |
| `InterleavedTransactionTest`, 2,000 seeds | acc8c9c2 | Passed |
| `RandomDefinitionTest`, 2,000 seeds | acc8c9c2 | **One difference**, not fixed. In seed 9110798, a view's `nullif(CAST(b AS numeric(30,4)), b)` is `numeric`, and PostgreSQL keeps the precision. |
| The simulator, 1,000,000 seeds from the same one | 2aebf2ee | No violation |
| `random`, 516 faults | 2aebf2ee | No violation |
| `random`, 189 faults | 97913fdf | No violation |

### A file was deleted under its reader

Simulator seed 911427930 broke P6's rule on deletion, after 427,930 seeds had passed. `FileCollector` was the same in 0.3.0, whose
million seeds had missed it.

1. A shard moves off a worker. An old reader pins its file, so the worker only records that it is unreferenced since index 218.
2. The shard moves back. The worker still has the file, and reports the copy as complete. No manifest lists the table.
3. Grant 576 reads the file, and a compaction replaces it.
4. The next manifest omits the file again. The worker still counts from 218, so grant 576 does not pin it, and it is deleted.

Only a replaced file can be affected, so the cost is a retry or an error. Since 2aebf2ee, a file that a manifest names as a
copy loses its record. A new case in `StorageProtocolTest` fails without that.

### The soak exceeded 60 s

A soak on 3 cores, with seed 1799439450940, answered 33 requests after 60.3 to 64.6 s. The ten that the report lists were `team_00`'s, and no
other team's exceeded 53 s. That team has 52 of the 200 analysts in one FIFO queue. It held 0.78 of the 41 reserved threads, about
its share, which gave 1.2 queries per second and a median of 40 s. So nothing starved it: the cluster was slow.

| Run of that seed, once each | Machine | The team's grants per second | Its median (s) | Its maximum (s) |
|---|---|---|---|---|
| The failure, 30 minutes | A | 1.2 | 40 | 65 |
| Carriers at nice 0, 3 minutes | A | 1.1 | 38 | 60 |
| Workers with C2, 3 minutes | A | 1.9 | 20 | 52 |
| Unchanged, 3 minutes | B | 1.0 | 50 | 65 |
| **`-XX:MaxVectorSize=16`**, 3 minutes | B | 3.0 | 14 | 36 |
| Unchanged, 4 minutes | C | 0.75 | 73 | 96 |
| 0.3.0, 4 minutes | C | 1.0 | 48 | 80 |

The harness disabled C2 but kept the vector loops, which the launcher never does. They took a third of a worker's samples in
the first minute. acc8c9c2 gives the harness the launcher's pair of options, and changes no limit or client. Its runs no longer
execute the vector loops, so some campaigns enabled them again. The guess that the carriers' new nice value was the cause was wrong.

Three weaknesses of the soak remain. Its 60 s include the team's own queue, so a slow machine fails it. It also samples the Raft log,
which rises to 16 MiB between snapshots, only 15 times: another run reported growth because its early samples missed the peaks.
And its tolerance of 25% accepts slow, steady growth. A coordinator's heap still rises by 0.4 MiB a minute at the end. The largest part is
the queue history, which keeps an hour, and the plan cache also grows. No run has been long enough to show the heap level off.

### What changed under the promises

| Change | Argument | A check that can fail | Gap |
|---|---|---|---|
| The tasks of a minimal vector take turns on one permit | P1 counts permits. A driver releases its permit for every wait on another, so P2 holds. | `MinimalVectorTest` hangs if it keeps the permit. | The simulator has no permits, and 1.7% of a campaign's starts shared one. A build that buffers no exchange raised that to 19%, and passed 51 faults. |
| Managers write their log outside the lock | A reply waits for the earlier writes, and the leader's own entry counts only once it is durable. | Without either rule, `RaftSimulationTest` and `RaftReplicaTest` fail. | Sending only votes early fails neither, probably because a restarted member never votes in its current term. Only `record` cuts power. |
| Workers warm up outside any grant | The temporary workers have their own ledgers and files, so P1 and P6 are untouched. | `WarmUpClusterTest` | The harness's heaps are too small for it, so it had never run under faults. With 3 GiB, 28 warm-ups began in 81 faults, and 13 ended with a lost connection or a disk error, which only logs a warning. |
| A new CPU scheduler | P5's proof uses only `max_run_time`. P4 needs a stopped query's drivers to run, so they become short. | `ReclaimCheck` | A step without a checkpoint keeps its threads. The documents now say so. |
| Short tickets go first, and a blocked head gets its minimal vector | A turn precedes that order, and a smaller vector only fits sooner. | `DesignComparisonTest`; all 26 planted bugs are caught | With `backfill`, full-width queries now wait longer: at most 14 s instead of 5.7 s in other teams' flood, and 443 s instead of 267 s with mixed widths. |
| A writer need not be a replica | `DurabilityRule` counts only assigned replicas. | `WideExchangeTest`, `WriteCheck` | The harness has only four workers. |

The bound for small queries omitted two conditions: no `pg_sleep`, and no need for the space priority.

### Changed tests

| Test | Change since 130a382 | As strict as before? |
|---|---|---|
| `NoisyNeighborTest` | An overload lasted 0.5 s instead of 1.5 s. | No. 3aca435f restores it, and all 72 pass. The noisy team may still get 22P02 and 54001 in any overload; only one new overload does. |
| `LargeTableTest` | PostgreSQL's timeout let one comparison of each round be skipped for any error. | No. 3aca435f accepts only 57014. It compares at least 30 queries a round, where it compared 21. |
| `TeamFloorTest` | It no longer required a floor grant on two workers. | No. 3aca435f restores that. |
| The simulator's `TicketChecker` | A connection's request may get a second ticket once its first has failed. | Slightly weaker, in exchange for repeated reads. The old checker and workload pass 30,000 seeds. |
| `ReleasedLogTest` | It ignores the admission policy's private state. | Yes for tickets, grants and the catalog. A replay under the same policy must now select the logged admissions. |
| `LimitCheck`, `ReadClients` | A run without any running thread fails, and all internal teams are read. | Stricter. |
| `ProcessCluster`, `ManagerProcesses` | They use the launcher's JVM options. | Yes. |
| The `execution` package | New cases only. | Yes. |
| `LargeCatalogBenchmark` | Its coordinators share chunks, and failover excludes the old process's exit. | It is a benchmark, and its figures are not comparable with 0.3.0's. |

## Release 0.6.0

A model that had written none of the product listed what the documents now promise. The five promises of the requirements, and P6 and P7, keep the checks in the
first table. This one has what 0.6.0 adds. *New* marks a check that the audit added.

| Promise | Under load and random faults | Fixed scenarios | Gap |
|---|---|---|---|
| An upsert or a batch takes effect once, and whole | `WriteCheck`: keyed batches, sent twice, and counters | `BatchTest`, `EnforcedKeyTest` | |
| No key is stored twice, and no sequence value is given twice | `ClaimClients`, through two coordinators at once | `EnforcedKeyTest` | A confirmed claim is not read back; only batches and counters are. |
| A feed's totals are exact while a machine is lost | New: `snapshot-close` | | `bin/feed` does not reconnect, so its own coordinator stays up. |
| A named snapshot is one moment, and never changes | `SnapshotClient`; new: every answer of `snapshot-close` | `NamedSnapshotTest` | |
| A past read shows what was committed at its time, always the same | New: `PostingCheck` | `RandomHistoryTest`, `ClockStepTest` | All nodes of the harness have one clock. |
| History is kept for its retention, unless a disk is nearly full | New: 72000 needs a full disk or a 53100 at that time | `TimeTravelTest` | The reads go back 30 s. |
| `RESTORE TABLE`, `UNDROP`, `VACUUM` and `PURGE` | New: each step is read back on another connection | `HistoryInteractionTest`, `TextErasureTest` | The files are searched for erased values only without faults. |
| A cached answer is never stale, also after an append | Every hit runs again and is compared. New: `PostingCheck` on real hits, with `--cached-results` | `ResultCacheFailureTest` | |
| A transaction reads its own write, and nobody gets that from the cache | New: `OWN_POSTING`, and the upper bound of `PostingCheck` | `ResultCacheTest` | |
| A revocation applies at once, also to cached plans and results | New: `PrivilegeClient` | `AccessLifetimeTest`, `RoleTest` | Roles, `NOLOGIN` and sign-on meet no random faults. |
| A refresh replaces all rows of a materialized view in one commit | New: `PostingCheck` | `StoredQueryTest` | |
| A layout change loses no write, and fails an open one only after 3 s | `layout`: all checks, and `OutcomeCheck` for the 3 s | `LayoutFailureTest`, the simulator's negative seeds | With `--isolated`, history fills the disks of 256 MB within minutes, and later changes get 53100. |
| Spread keys change no answer | `HotKeyClient`; new: every answer of `snapshot-close` | `HotKeyTest` | |
| A rack's loss loses no confirmed write, and fails no statement | `racks` for the writes, `rack-peak` for the statements; new: `combined` | `RackTest`, the simulator | `racks` accepts retryable errors during a fault. |
| An upgrade keeps tickets and writes, and can be rolled back | `upgrade`; new: `combined`, with a rack's loss between two releases | `RollingUpgradeTest`, which also allows no failed statement | The next release is synthetic. |
| Managers change without losing a ticket or a commit | `managers` | `ManagerChangeTest`, `RaftSimulationTest` | |
| The fair order keeps each user's order and priorities | `TicketCheck` | `FairOrderCheck`, the simulator | Its wait bound is checked only on traces. |
| A backup or an export is one version; a load commits once | `object-storage` | `BackupVersionsTest`, `ObjectCopyTest` | No partitions, because isolated nodes cannot reach the store. |
| The query history has each ticket once | At the end of every run | `QueryHistoryFailureTest` | Only HTTP tickets are required to be present. |
| Expected times are a forecast | | `ExpectedTimesTest` | They promise no bound. |
| The close runs on a snapshot, with hot keys, beside a feed, while a machine is lost | New: `snapshot-close` | | Racks stand for machines, and all share the cores, so a loss removes no capacity. |

### What the harness lacked

- **No scenario read a past time, a materialized view or a revoked table,** and by default no client ever got a cached answer. The only repeated reads were of tables that
  change several times a second. One writer now advances a table through numbered versions, whose rows the checker can compute.
- **A past read cannot be recorded as a read at its time,** as a snapshot's first read is. A commit has the time at which it was sent, so the past can show a write that a present
  read of that moment missed. `PostingCheck` therefore takes its bounds from the past time, but lets other reads rely on it only from its real end.
- **Racks, upgrades and layout changes each had their own run.** `combined` has them in one history.
- **Nine reports of the checker had no planted violation:** torn or missing counters, a wrong row count, a visible rollback, unreadable data after recovery, a missing audit log, an audit
  log above the capacity, a conflict with a swap that did not wait, and a history without any success of some kind. `CheckReportTest` now has 66 cases.
- **`layout` had four workers,** so nearly every writer was also a replica. It now takes `--workers`.

### Wrong first versions of the new checks

| Failure | Cause | Change |
|---|---|---|
| `snapshot-close` found no corrected rows. | It assumed dense ids. | It selects the hundred lowest. |
| No ticket had `cache_hit`. | A cluster that verifies its cache reports no hit. | A hit is required only with `--cached-results`. |
| `combined` waited 2 minutes in vain for three replicas in three racks, in three runs of three. | See below. | Its own limit is 6 minutes, and it prints the time. `racks` keeps 2 minutes. |

The first guess for `combined` was that each new layout is moved again, forever. Samples of `gangway.shards` showed steady progress instead, and the moves of a returned rack ended after 170 s.
The second guess was the volume: each worker held 500 MB, nearly all of it the history of earlier layouts, and a move copies that at a tenth of the measured rate. With 20 s of history the
run failed in the same way. That setting stays, because the disks no longer fill and history expires under faults. What remains is the number of moves: each shard count is a group of its own,
and a worker copies eight replicas at a time, for 10 to 60 s each. Why one takes so long was not found. No promise bounds this time, and the shards keep three replicas meanwhile, but in two racks.

### Runs before the last changes

These shared 8 cores with other work, on commits from 1afabeb1 to 4048a78b. No run showed a wrong answer, a lost or partial write, a lost ticket, an exceeded limit or a leak.

| Run | Result |
|---|---|
| `soak`, `reclaim`, and `peak --scale 0.25 --clients 1000 --pairs 3` | Passed. None had run since 0.4.0. The soak's longest request took 55 s of the allowed 60. |
| `reclaim --silent`; `layout --workers 12`, 40 faults | One report each, from the wrong first version of the check for a cache hit |
| `layout`, 13 faults; `object-storage`, 40 faults; `managers`; all with cached results | No violation |
| `combined` with 8 minutes for the placement and the default retention, 59 faults | No violation in 129,000 requests |
| `snapshot-close --feed-rate 20000` at scale 0.25 | Passed, with 0.97 times the time and 1.04 times the p99 |
| `snapshot-close` at scale 1, stopped after two of its three losses | All 42,000 answers and all totals were right. Six busy cores gave the feed 21,000 to 50,000 rows a second, up to 48 s late. |
| A model of four keyed tables on 20 workers, with 2,700 writes of seven kinds, 117 layout changes, 86 restores and past lookups, beside a fair team, while a worker and each manager were killed and a worker was drained | No difference and no error |

### The last runs

All scenarios ran once at 7028da05, about ten at a time on 32 cores. [Benchmarks](../docs/benchmarks.md#faults) has the results. `random` had 281 faults instead of its default of 500, and
a second `object-storage` of 90 faults was stopped without a verdict, both for lack of time. The simulator's seeds start at 1115560000 and at -1115560000. Three runs failed, and none was repeated.

| Run and seed | Report | Cause |
|---|---|---|
| `layout --workers 12 --faults 30 --cached-results`, 1799588337751 | P3: `ALTER TICKET` confirmed the priority `normal`, and the ticket finished as `urgent`. | The cause is not proven. It came 1.7 s after a coordinator's pause of 70 s. `TicketChanges.setPriority` sent its command, read the ticket, and took one that was still queued with another priority for the result of a later change. A command that was dropped with the lease looks the same. After these runs it was changed to send the command again, and to succeed only once it has read the new priority. The same seed then had no violation, which proves little for a race. No test drops that command. |
| `soak`, 1799586733793 | P5: one ticket took 78.7 s. | It was a `batch` ticket of the `fair` team, from the run's first seconds, while ten clusters started. The team got one grant in 1.6 s, and 33 later tickets went first. It was admitted 17 grants after the previous oldest ticket, as the fair order's third rule says. That is within the proven bound, but above the harness's 60 s. After the first 3 minutes, that team's longest request took 43 s. |
| `congestion`, 1799588053980 | `CUT_OFF`: a p99 of 6.37 s against 4.24 s, which is 1.502 times. | The known cost of a host's loss on saturated links. |

In `snapshot-close`, closes without a fault took 48, 81 and 57 s, so the machine's noise exceeds the cost of a loss. One warm-up close of `rack-peak` repeated 251 attempts without an injected fault; the leader
avoided a worker for its links at that time. In `combined`, the two placements took 49 and 127 s.
