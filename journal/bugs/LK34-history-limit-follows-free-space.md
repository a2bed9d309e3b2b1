# LK34: a team's limit of query history followed the free disk space

## Found by

The review of the limit's design, and a failure of `QueryHistorySpaceTest.floodIsRefusedWhileOtherTeamsStillHaveSpace` on a quiet machine.

## Symptom

Another team's tables could bring a team above its limit, so that even its reads got 53100. In the test, a refused team was below its limit a moment later.

## Cause

The limit was half of the free space at that second. The history's own compaction takes and frees more than the test's table needs, so the limit
fell during the flood and rose afterwards. The test's failure itself was not reproduced; `AuditLimitTest` shows the movement.

## Fix

The limit is an eighth of the disk, which is constant while a quarter is free. Below that it falls, but only to the largest team's size plus an allowance: half of
the free space, and at least a 64th of the disk. The leader proposes it, so no rule of the log changes.

| Option | Verdict |
| --- | --- |
| The most free space of the last minutes | Lasting tables of another team would still refuse a team. |
| Only a fixed eighth | A read-only user could fill a disk that is 90% full. |
| A limit for each team | It needs new replicated state, and gains only a tighter bound for small teams. |

## Test

`AuditLimitTest.fillingDisksLeaveEachTeamItsGuaranteedGrowth` and `temporaryFilesDoNotMoveTheLimit`. `QueryHistorySpaceTest` is unchanged.

## Cost

On empty disks, a team may store an eighth instead of a third. A team that already has more keeps its room, up to another eighth.
