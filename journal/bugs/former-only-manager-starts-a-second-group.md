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

While such a manager is cut off from all other managers, it still leads. The first worker that reaches it then [stops it](../../docs/architecture/manager.md#lost-history), as with any only manager on an old disk.
From an empty disk it founds another cluster, which it keeps once that has committed commands. Nothing tells that from a new installation at the same address.

While it caught up, this manager also sent pre-votes to the placeholder address in MicroRaft's initial view, which logged a stack trace each time. They are now dropped.

## Test

`MembershipTest.loneFounderThatListsOnlyItselfRejoinsTheGrownGroup`, `loneFounderThatHasLedFromAnOldDiskDiscardsItsLog` and
`ManagerChangeTest.founderThatListsOnlyItselfRejoinsWithAnOldOrEmptyDirectory` failed without the fix, as did
`MembershipTest.loneFounderThatHasLedFromAnEmptyDiskWithoutCommandsRejoins`. `loneFounderThatIsCutOffWithAnEmptyDiskFoundsNoCluster` is expected to fail.

## Cost

A cluster with one manager starts admission 1 s later.
