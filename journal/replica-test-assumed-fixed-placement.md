# The test of wiped and corrupt replicas assumed that no shard moves

## Found by

CI, once: `ReplicaMaintenanceTest.restoresWipedAndCorruptReplicasWhileAnswering`.

## Symptom

After its repair, a worker had intact segments of shards 0, 2, 3, 5, 6 and 7. The test expected those that it had before, 2 to 7.

## Cause

The test kills two of four workers, damages their files and starts them again. If both are silent for 4.5 s, the shards that they
share have one live replica, and [get another](../docs/architecture/catalog.md), so that they accept writes. Rebalancing then evens
out the counts, but need not restore the old placement. The test therefore passed only if the first restart took less than about 4 s.
With a delay of 4 s before the restarts, it failed with the same shards as in CI. The system behaved as documented.

## Fix

The test keeps its faults, queries and timeouts. It now compares the files of all four workers, instead of two, with the original
checksums of the shards that the catalog assigns to each. It also requires 3 replicas of each shard and 6 shards on each worker. A second
case keeps the workers down until a shard has moved.

The old test also showed that a short outage moves nothing. `StorageProtocolTest.movesNoReplicaBeforeTwoWorkersOfAShardHaveTimedOut`
now checks that on a simulated clock.

## Test

The two tests above.

## Cost

About 30 s of CI.
