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

A disk that fills slowly still costs the history on it, piece by piece.

A shortage of segments took quarters until it ended, and so took everything if the current segments alone caused it. From cluster version 2, a worker reports its `SegmentUsage`. History now goes until a
quarter of the limit is free, but keeps half of what the other segments leave, unless writes to the largest table need more. If the other segments exceed the limit, expiry would help no write, and nothing goes.

## Test

`HistoryFilesTest`: `expiresOnlyWhatEndsAShortageFromTheTeamThatHasMost`, `keepsTheHistoryThatIsNotOnTheWorkerWithTheShortage`,
`expiresNoMoreHistoryWhileATransactionPinsTheExpiredFiles` and `keepsAnEpochWhoseFilesTheTableStillHas`. `CatalogHistoryTest.aShortageOfSegmentsLeavesHistoryItsShare`.

## Cost

A disk can stay below its reserve, so layout changes get 53100 until an operator frees it. Rounds that are not urgent can be 6 s apart instead of 3.
