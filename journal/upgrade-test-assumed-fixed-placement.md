# The test of upgraded clusters assumed that all workers register together

## Found by

A review of the cluster tests for assertions that depend on the system's timeouts.

## Symptom

`ReleasedClusterTest.opensTheClusterOfARelease` compares the placement with the archived one. When two of the five workers started 25 s
late, it failed for all four archives, because shards had moved. It has not been seen to fail without that delay.

## Cause

The workers start on other ports than the archived ones, so each registers only after its archived boot has been silent for 4.5 s. While two
active workers have yet to register and the other three have, the shards that they share [get another replica](../docs/architecture/catalog.md).
The registrations of an undelayed start were up to 350 ms apart, and the leader plans repairs once a second, so that state could be seen in any
run. The system behaved as documented.

## Fix

The test starts the drained worker after the other nodes have registered. Two late workers and the drained one are a silent majority, and one
late worker leaves each shard two replicas, so no order of registrations moves a shard. The assertions are unchanged. The other tests of the
class still start all nodes of an archive at once.

## Test

The same test. It also passes with two active workers paused until 10 s after the coordinator's start.

## Cost

Eight more `gangway cluster start-node` commands for each archive.
