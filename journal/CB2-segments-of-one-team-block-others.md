# CB2: one team's segments made the inserts of every other team fail (partly open)

## Found by

The independent test of the fix of [ZF5](ZF5-files-fill-the-heap.md), which caused it.

## Symptom

One team filled a worker's segment limit with 203 compacted tables of 400 shards. A team that stored nothing got 53000 for one row.

## Cause

`SegmentLimit` divided the limit by table, so a team with many tables could take all of it.

## Fix

Segments count toward the table's owner, which the manifests now name. Until then the first writer counts as the owner.
Stored segments cannot be revoked, so a team below its equal share may exceed the limit. Twice the limit bounds all such writes.

## Test

`FileBacklogTest.acceptsWritesWithinTheShareOfAnotherTeam` failed without the fix.
`SegmentLimitTest.fifthTeamGetsItsEqualShare` is expected to fail.

## Cost

- Segments can take about 55% of the heap instead of 28%.
- If three teams in turn take all that they may, a fourth gets a ninth of the limit instead of a quarter, and each further one a third of that.
- A change of owner counts from the worker's next full comparison of its files.
- Manifests and copy requests have a new field in node protocol 7.
