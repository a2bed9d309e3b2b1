# Convert the log of 0.2.0 at a committed entry

## Problem and evidence

Version 0.3.0 changes the catalog, admission and the conflict rules at once. [Version branches](stored-formats.md) would have
kept two catalogs in the live state machine. A 0.2.0 directory stores no commit index, and five killed managers had four
different log ends in the test fixture, so no manager can convert its log alone.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Branch on each entry's version | Every rule that changes keeps its predecessor in the live code. |
| Each manager converts its whole log to a labelled candidate, and an election picks one | It repeats Raft's comparison of logs, and needs its own crash recovery, rejoin rules and transfer. |
| Keep the old entries, apply them to a frozen state machine, and convert at the first new entry | Raft already reconciles the tails and orders the conversion. No file changes until an ordinary snapshot. |

## Decision

The last option is `LogApplier`, about 100 lines, and the frozen copy, about 4,000. The copy has no reads, caches, repair planning or explanations.
Admission had to stay, because write ids are grant indexes. It replays the 101 recorded logs to the same states.

The new log also holds [admission decisions](team-floor.md), so the policy can change freely. Any other changed rule will again
need its predecessor.

## Snapshot transfer

MicroRaft wants the chunk count when a snapshot is taken, before another thread has encoded it. The fixed 64 chunks grew with
the catalog, and the follower joined, stored and decoded them under the lock. MicroRaft now holds one opaque chunk. Its repeated
requests for that chunk carry our own index of 256 KiB pieces, and it gets the chunk once the state machine is built.

## Two faults of recovery

**A directory of an earlier installation joined the group.** Raft takes entries with equal term and index for equal. Storing an
id in the hard state would not have covered 0.2.0 directories, so the id derives from the log: it is the wall time of the
first payload, which is known to be committed once a second follows. The first version ignored foreign probes. The foreign
member then heard only the leader, never saw a majority, and waited instead of exiting.

**Forced recovery lost rows from before its log's end.** Workers had deleted the inputs of a later compaction, and then deleted its
output as unknown. Adopting the output was rejected: it may hold later rows and lack deleted ones, and it would not help
after `TRUNCATE`. Workers now keep what any manager's log references, for up to 24 hours, and quarantine files of the lost
commits. The cost is that no space is reclaimed while a manager is down.
