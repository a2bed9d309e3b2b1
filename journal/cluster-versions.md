# Upgrade a running cluster, with a way back

## Problem and evidence

Nodes of different releases refused each other's handshake, the encoder wrote every component of a record, and the decoder refused an extra one. So each upgrade stopped all
servers, and could not be undone. Mixed managers would also have diverged silently, because a commit's exception becomes a local refusal.

## Options

The losing options were not built, so they have no numbers.

| Question | Option | Verdict |
| --- | --- | --- |
| Unknown components | The decoder skips them, as Protocol Buffers do | An old manager would drop a field of the state and diverge, and an old worker would ignore a part of a plan and give a wrong answer. |
| | The encoder is given the active version, and drops later components | A value that someone set too early would vanish without a trace. |
| | The encoder omits a later component only while it has its default, and otherwise throws | Chosen. The bytes of the old version need no parameter, and a missing gate fails in production before it is stored. |
| How a node learns the version | Every frame carries it | One node of another cluster, with a stale address, would finalize this one. |
| | Only from the managers, in messages that have passed the check of the cluster id | Chosen. A node may pass on a later element that it has read, since that proves the version is active. |
| What managers compare | A hash of the whole snapshot, now and then | Its cost follows the state. Worse, two managers whose last snapshots under 0.5.0 differ in their index have harmless differences in the fields that are new, and would stop the upgrade. |
| | A hash of each entry's outcome, carried by the next entry | Chosen. It finds a divergence at the next entry, and needs no thread. It misses a difference that changes no outcome yet. |
| A diverged manager | It discards its state and copies the leader's | If the leader is the odd one, two of three disks would be discarded at once. |
| | It exits | Chosen. The leader's state is the one that clients have seen, so the remedy is the leader's release. |
| The second build | A patch, and a Maven build | A minute in each test, and a patch breaks with each nearby edit. |
| | A few edits by pattern, compiled over copies of the jars | Chosen. It takes a few seconds. |

A partial state and a hash are the dangerous kinds, because the version can rise between two tasks of one query. In the synthetic release, the state names its own variant, and
the task's assignment names the hash.

## Results

`bin/test-faults upgrade --seed 1` upgraded, rolled back, upgraded and finalized nine nodes, with 27 planned restarts and 39 other faults, and found no violation in 111,140 requests.

Closes of 3,000 clients and 6,000 queries ran back to back beside writers, while `gangway cluster upgrade` restarted 3 managers, 4 workers and 2 coordinators with the same build. All shared
8 cores with the clients, the result cache was off, and a client repeated a query after 57P01. No query failed or gave a wrong answer, and every confirmed write was present.

| Round | Close before the upgrade (s) | Closes during it (s) | Worst ratio | The upgrade (s) | Other load on the cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 36.3 | 38.5, 50.2, 45.0 | 1.38 | 152 | Not measured |
| 2 | 44.7 | 76.7, 80.0, 48.2, 29.1, 21.8, 25.2 | 1.79 | 244 | Not measured for the first three, then none |
| 3 | 24.7 | 29.7, 37.6, 34.3 | 1.52 | 113 | None |

The target of 1.5 is missed here. Against the quiet 24.7 s, the 48.2 s of round 2 is even 1.95 times. The cores were saturated throughout, and a close during the workers' restarts used 274 to 379
CPU-seconds in place of 195. The compilers of a restarted worker account for 21 to 26 of those; the rest, which includes cold code and the repair of missed writes, was not divided further.
It was not measured on machines of their own, or with a rack at a time.

The writers' only errors were 57P01 from a stopping coordinator, and 53000 from a full outbox of the query history, which also occurred before any upgrade.

## Wrong guesses

- "A worker catches up within the two minutes that a start may take." Under a close, one restart took 128 s in all, so `cluster upgrade` now waits for 15 minutes.
- "A process-wide version is safe, because only the managers raise it." A coordinator warms up on a cluster of its own, inside its process. That cluster was new, so it started at
  the newest version and activated it, and the coordinator then sent commands that the old managers could not decode. The cluster tests had the warm-up off and passed; the first run
  of the fault scenario stalled. Only a real manager now founds a cluster at the newest version, and `RollingUpgradeTest` waits for a warm-up.
- "A restarted node is back when `gangway.nodes` shows it as live." A coordinator shows a manager as live for 2 s after its last reply, which is longer than a restart.
  `cluster upgrade` therefore waits to see the stop, and a manager that has not caught up has the new state `joining`.
