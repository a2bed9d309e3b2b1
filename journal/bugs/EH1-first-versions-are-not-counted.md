# EH1: a team's first four snapshot versions are not counted

## Found by

A test of the fix of [DA2](DA2-snapshots-fill-the-heap.md) with few snapshots per team.

## Symptom

`MERGE`s of a million rows ended a coordinator of 256 MiB, and no snapshot was refused: the 27th with four snapshots in each of several teams,
and the 30th with four snapshots in all.

## Cause

`SnapshotMemory` neither measures nor refuses a team's first four versions, and each can retain up to 64 MiB of write history.

## Fix

Two refusals were built and run on a coordinator of 256 MiB, beside 36 `MERGE`s of a million rows. Both refused a backup that succeeds without them, and were rejected.

| Attempt | Result | New refusal |
|---|---|---|
| Count a team's versions from its second | With one team, three of five snapshots were refused, and the coordinator survived. It still exited at the 27th `MERGE` when each team tried four snapshots, and when each of seven teams had one. | `backup` got 53200 after ten `MERGE`s, beside two snapshots of its team. |
| Refuse every snapshot while the versions of all teams exceed 3/8 of the heap | With four snapshots in each of nine teams, 23 were refused, and the coordinator survived. | `backup` got 53200 after 15 `MERGE`s, beside three snapshots of another team, which breaks P7. |

A new snapshot shares everything with the current catalog. Later writes make it costly, so a check at its start cannot tell a short transaction or a backup
from one that will stay idle. So open snapshots are now ended. While several versions are open, `SnapshotMemory` periodically measures what each does not share
with the next, and the newest with the latest catalog. Above 3/8 of the heap it terminates the sessions of the costliest version of the team that retains most,
as session memory does. Ending only the snapshot would leave the references of buffered upserts. A single version is never ended.

`VersionSizes` now follows the record structure, so it includes definitions, placements and analyzed statistics. It counts the history that the earlier
version retains, no longer the history that was added.

A third case, in which refused sessions retained their versions, is [EH2](EH2-idle-sessions-retain-a-version.md).

## Test

`SnapshotMemoryTest.endsSnapshotsOfTheTeamThatRetainsMost`. It replaces a test that expected one of the rejected refusals.

## Cost

The check takes at most a twentieth of a core. A backup can be terminated if its team retains most, also by other teams' changes: [NF1](NF1-merges-terminate-another-snapshot.md).
