# A shortage of segments removed the history with most bytes

## Found by

An independent review of history, confirmed on a running cluster.

## Symptom

Four clients that kept replacing small tables of 256 shards got 53000 from a worker with a heap of 112 MiB. The first round of expiry had
removed a few large files, and hardly any segments. The team with most bytes would lose all history before the one that caused the shortage lost any.

## Cause

`SpaceShortage` did not say what was short, and `HistoryExpiry` always measured bytes.

## Fix

The message names the resources, and the expiry measures each. That saved the other team's history, but 4 of 674 statements still failed,
because a round came only every 4 s. From seven eighths of the limit, one now comes every second: none of 1,550 failed, and the longest took 4.1 s.

## Test

`CatalogHistoryTest.aShortageOfSegmentsTakesTheHistoryOfTheTeamThatHasMostSegments` and
`StorageProtocolTest.expiresHistoryEverySecondOnlyDuringAnUrgentShortage`
