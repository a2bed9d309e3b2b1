# Review of the control plane

A model that had not written them read `control`, `manager`, the local launcher and the simulator's checkers, beside
MicroRaft 0.9's `RaftNodeImpl` and its append and snapshot handlers. MicroRaft's vote handlers were not read.

## Fixed

| Finding | Fix |
| --- | --- |
| A changed rule changed the replay of released logs, and a truncated log looked intact | See [stored-formats.md](stored-formats.md) |
| Only the count of queued tickets was bounded. About 1,000 HTTP statements of 1 MiB fill a 1 GiB heap, on every manager and again at each replay. | 128 MiB for unfinished tickets. A team gets at most half of what the others leave. |
| MicroRaft needs 3,277 entries between snapshots, or twice that before a periodic one. With entries of 512 KiB that is 1.6 to 3.2 GiB of heap, and more than `Files.readAllBytes` can read. | The leader appends empty entries when the log is twice as large as its target. A shorter interval would have multiplied snapshots under light load. |
| A coordinator that outlived a forced recovery acknowledged events that no longer existed. Applying that entry threw, at every replay. | Recovery removes all registrations, and such an acknowledgement is ignored. |
| With a missing or damaged snapshot, the intact log was replaced without a copy | Both files are copied. |
| A new coordinator's first lease lasted 1.5 s, because the renewal that registered it was not counted | Renewals are tracked by boot id. |
| A drained worker became active when it restarted, and took shards again | It stays drained. |
| `cluster start` waited for every worker to be `live`, so it failed after 120 s if one was draining | It accepts any running worker. |
| `cluster start --managers 4` stored that count before the managers refused it, which made the directory unusable | The launcher checks it first. |
| A `cluster.json` of a newer version with other fields gave a parse error | The version is read first. |
| `ClusterStateMachine` and `TicketRegistry` both applied the log and answered reads | Reads are in `StateReader`. Rules that refuse a ticket are in `findRefusal`. |
| The earmark was passed through three classes. Two unrelated classes were named `LogPosition`. | The ledger owns the earmark. One is now `ApplyContext`. |

The two memory findings come from arithmetic. Their tests check the new bounds, and no manager was run out of memory.

## Checked without a finding

- MicroRaft flushes before each acknowledgment, and counts the leader's own entry only after its flush.
- Groups of four or six commit without a majority in MicroRaft, and are refused.
- A file is synchronized before its rename and its directory after. A failed fsync discards the replica and is not retried.
- Segments, backups, membership files, Raft files, `cluster.json` and the node handshake each refuse another version by
  its number, and each has a test.

## Left

- MicroRaft swallows an exception from `send`, so an entry above the frame limit of 256 MiB would never commit.
- A manager that installs a snapshot decodes and synchronizes it under the lock. It is a follower then.
- A leader's queue of proposals has no bound of its own. Coordinators resend each second while commits stall, until the leader steps down.
- MicroRaft logs "Cannot decrement next index" in a few of 3,000 simulated seeds. They pass, and the cause was not traced.
- A new data directory's own entry in its parent is not synchronized.
- A lone manager restored from an old copy cannot know it. Coordinators that kept running must be restarted.
- Class caches of earlier builds, 78 MB each, stay in a dense cluster's directory.
- After a restart, `cluster start` can return while the catalog still lists the workers' previous boots.

## Wrong guess

Tracking renewals by boot id also kept the send position of a boot that registers twice. The test for forced recovery found it.
