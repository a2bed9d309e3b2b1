# Replicate the manager with a library, and survive stale disks

## Problem and evidence

Every query waits for one commit, and a lookup should take 3 ms in all. Earlier measurements of Ratis 3.3.1 gave 2.8 ms
per commit, and lost a committed entry when a member voted with a partly refilled disk. Admission must also resume
within 2 s of the leader's death, and snapshots must not stall it.

## Options

Two were built: our own Raft core with a separate fsync thread (commits b2df3c2 and cb20bf7), and MicroRaft 0.9 with our
transport, store, clock and executor (1b6afe4, which removes the first).

`ManagerBenchmark`: three processes with fsync, 1,000 synthetic workers, 500 teams, 8 coordinators, 10 s after 8 s of
warm-up. The 32-core machine was shared, so only the first pair approximates an idle one. That pair precedes the
change that lets a release share a commit with the next submission, so its lone client waits for two commits.

| Option | Load average | 1 in flight, p50 (ms) | 300 in flight (grants/s) | 30,000 in flight (grants/s) |
| --- | --- | --- | --- | --- |
| Own core | 5 | 2.1 | 28,501 | 20,972 |
| MicroRaft | 11 | 4.7 | 22,136 | 18,712 |
| Own core | 118 | 3.8 | 15,612 | 14,694 |
| MicroRaft | 113 | 4.3 | 18,622 | 15,954 |
| Own core | 63 | 2.8 | 17,154 | 14,885 |
| MicroRaft | 104 | 4.0 | 18,604 | 15,893 |

With MicroRaft and 3,000 queued tickets, the next grant came 141 to 582 ms after the leader's SIGKILL, and 803 to 904 ms
after its SIGSTOP (10 trials each, load average 120 to 200). An earlier series reached 1,648 and 2,609 ms. It did not
wait for the previously restarted manager to rejoin, which is the probable cause.

## Decision

MicroRaft, because a maintained library is preferable and no counter-example survived the adaptations below. Throughput
shows no consistent winner. The own core had the lower latency in all three pairs, and the cause is not established. One
candidate is that MicroRaft's fsync blocks the thread that reads acknowledgments. The comparison needs repeating on an
idle machine; a gap of 1 ms there would justify an asynchronous flush.

| MicroRaft 0.9 | Found by | Adaptation |
| --- | --- | --- |
| Heartbeat settings are whole seconds | Source | Its clock and timers run ten times as fast |
| Snapshots are stored on the Raft thread | Source | Chunks are futures, and our log keeps entries until the snapshot is durable |
| A follower's match index never decreases | Source | The leader starts a new term when a follower has lost entries |
| The next index decreases by one per round trip | Source | The leader answers the certain rejections locally |
| A state machine exception is logged and ignored | Source | The driver rethrows it, and the process exits |
| An offer of an old snapshot gets no reply | Source | The driver acknowledges it |
| Two snapshots within a tenth of the interval corrupt the in-memory log | Simulation | Early snapshots keep that distance |
| Each new snapshot restarts a transfer | Simulation | No early snapshot is taken during a transfer |

## The restart protocol

The plan was to bring an empty disk back under a new Raft id. That does not cover a stale disk, which looks intact, and
the protocol that covers a stale disk also covers an empty one. So the group is fixed and every start runs the same
protocol. The costs are that a restarted manager of three waits for both others, and that changing the group needs a stop.

`RaftSimulationTest` passed 20,000 seeds each for three and five members. It fails when the required position is
removed. It did not notice the removal of abstention, of fencing, of the new term after lost entries or of the reply to an
old snapshot, in 2,000 seeds each. The first three have directed tests since.

## Wrong guesses

- "A member votes only when its own log has caught up." After a restart of the whole group there is no leader to catch up
  from. The member instead votes as if its log were at the required position.
- "A majority of the others is enough." With five members, the absent one may be a leader that still holds an
  acknowledgment from before the restart. Hence the fencing step.
- "MicroRaft cannot meet the requirements." Its public interfaces were enough for every adaptation.
- "One entry in flight needs room for one uncommitted entry." Each election appends another, and the simulation filled
  the log.
