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
