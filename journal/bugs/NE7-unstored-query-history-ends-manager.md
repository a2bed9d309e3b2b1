# NE7: statements without tickets end a manager whose metadata is near its limit

## Found by

The independent test of the memory bounds.

## Symptom

With the workers paused, statements of 40 KB ended a manager of 384 MiB with `OutOfMemoryError`. 0.6.0 exits too.

## Cause

Two heap dumps of managers with 256 MiB showed four causes.

1. Nothing limited the Raft log during a compaction. With 16 teams it had 48 MiB, beside a budget of 13.
2. The compaction encoded the remaining entries into one growing array, and then copied that. The array had 20 MiB.
3. Each team's guaranteed 512 KiB of the outbox ignored the heap. With 60 teams, the texts had 75 MiB.
4. The outbox counted one byte for any character, although a text that is not ASCII needs up to three times that.

## Fix

1. A leader proposes nothing once its log has grown by 1/32 of its heap during a compaction. A large commit that causes the compaction does not count.
2. The new log file is written from the entries' own arrays.
3. The teams' guarantees together take at most half of what the heap has for the outbox, but each keeps 32 KiB.
4. What `StateSizes` measures beyond a text's estimate counts toward the state's size.

3 and 4 act only through the `StateLimits`, so the rules of cluster version 1 are unchanged.

## Options that failed

- With only 1 and 2, 16 teams passed, and 60 teams still ended the manager.
- Not built: a follower that drops appends while its log is too large. It would start elections, because the appends are also its heartbeats. A follower whose
  compactions are much slower than its leader's therefore still holds a larger log.

## Test

`RaftReplicaTest.limitsTheGrowthOfTheLogDuringASlowSnapshot`, `RaftFilesTest.replacesTheLogWithoutCopyingItsPayloads` and `QueryHistoryMemoryTest` fail without the fix.

On a loaded machine, the original script came close to the limit but passed twice without the fix. With 256 MiB and 16 teams the manager exited after 8 s.
With the fix, one manager survives 60 teams, and three survive 16. In a run of three with only 1 and 2, a paused worker disappeared for an unknown reason.

## Cost

During such a flood, all teams' commands wait for the rest of each compaction. Near the metadata's limit, a team gets 53000 with less unstored history. Throughput was not measured.
