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
