# A former only manager started a second group

## Found by

The author of the manager changes knew the case of an old disk. An empty disk, which is likelier, had the same effect.

## Symptom

A group grew from one manager, whose `--managers` still listed only itself. Started with an old or empty directory, that manager led at once.
From the old disk it committed other entries at the group's indexes, and from the empty one it founded another cluster.

## Cause

The restart protocol asks the members that the disk and the seeds list, and there were none.

## Fix

An only member waits 1 s at its start, in which a leader's heartbeats or the others' probes reach it, and it then asks those senders. If it was cut off and
has led alone, it discards its log at the first reply that has a later membership with several voters. A group never returns to one voter, so
that reply is proof. The log is always discarded, because terms and indexes do not show whether it is a prefix of the group's. The others
ignore such a log, whose term can be the highest.

Refusing `ADD MANAGER` until the option lists the others was rejected: changing the option needs a restart of the only manager, and a machine image restores the option too.

That left a manager that is cut off from all others. Its disk cannot tell it from a new installation, but the workers and coordinators can, because they store the committed
list of managers. They now send it before each heartbeat and renewal. An only member stays passive until some node has contacted it, and for good once a node shows a later group.
A manager that no node reaches could serve nobody anyway. If a node without a list has activated it, it serves no node that knows better, and the first of them makes it passive again.

| Other option | Why not |
|---|---|
| An option or command that founds a cluster | The installations that follow 0.5.0's manual would not start, and a machine image restores the option. |
| The manager asks each new node for its list | It must hold that node's messages until the answer, and decide what a timeout means. |
| The list only once on each connection | A heartbeat can open a new connection before the node learns that the old one has ended. |
| Count a node's `--managers` with several addresses as evidence | An operator who updates the option before `ADD MANAGER` could no longer restart the only manager. |

What remains cannot be known by anyone: the manager, and every node that reaches it, all have empty or old disks, and none reaches another manager. That is a new installation, or a clone.

The random simulation could then roll a disk back to the time of one voter. Seed 433 found a deadlock: in a group of two, the founder was replaying its lone time when the leader
stepped down. Its stopped timers also stopped MicroRaft's clock, so the last heartbeat stayed recent, and it refused every pre-vote. The clock now runs.

While it caught up, this manager also sent pre-votes to the placeholder address in MicroRaft's initial view, which logged a stack trace each time. They are now dropped.

## Test

`MembershipTest.loneFounderThatListsOnlyItselfRejoinsTheGrownGroup`, `loneFounderThatHasLedFromAnOldDiskDiscardsItsLog` and
`ManagerChangeTest.founderThatListsOnlyItselfRejoinsWithAnOldOrEmptyDirectory` failed without the fix, as did
`MembershipTest.loneFounderThatHasLedFromAnEmptyDiskWithoutCommandsRejoins`, `loneFounderThatIsCutOffWithAnEmptyDiskFoundsNoCluster` and `loneFounderVotesWhileItReplaysItsOwnTime`.

## Cost

A cluster with one manager starts admission 1 s later. After the first change of the managers, each heartbeat and renewal has a second message of about 100 bytes.
