# LK1: one nearly full disk ended all history of all teams

## Found by

The review of the known issues.

## Symptom

Within a minute of one worker's shortage, for any reason, no past read, `RESTORE TABLE` or `UNDROP` worked.

## Cause

Every 3 s, `HistoryExpiry` took a quarter of the largest team's history in the whole cluster. It did not ask where those files were, whether a table or snapshot
shared them, how much the disk lacked, or whether earlier rounds had taken effect.

## Fix

`SpaceExpiry` counts only the files on that worker that a higher horizon frees. It takes the oldest of the team that has most there, until the disk has its reserve.
If all of them would not restore the reserve, it takes only what restores an eighth of it, or nothing. Expired files count as freed while they are pinned, and for 5 s after that.
Only the leader changes, so the fix needs no cluster version.

Never expiring history that cannot restore the whole reserve was rejected, because writes would fail on a disk that history could keep usable.

A disk that fills slowly still costs the history on it, piece by piece. A worker does not report how many segments it lacks, so that shortage keeps its quarters, of that worker's files only.

## Test

`HistoryFilesTest`: `expiresOnlyWhatEndsAShortageFromTheTeamThatHasMost`, `keepsTheHistoryThatIsNotOnTheWorkerWithTheShortage`,
`expiresNoMoreHistoryWhileATransactionPinsTheExpiredFiles` and `keepsAnEpochWhoseFilesTheTableStillHas`.

## Cost

A disk can stay below its reserve, so layout changes get 53100 until an operator frees it. Rounds that are not urgent can be 6 s apart instead of 3.
