# An epoch knew only its last definition

## Symptom

`RESTORE TABLE` brought back a column that was added after the restored time and dropped again. A past read of a materialized view that then had no data returned no rows
instead of 55000, and a backup restored its snapshot as an empty table.

## Cause

An epoch kept the table as it was at the epoch's end, and nothing of its view.

## Fix

An epoch has the time of each column that was added during it. That map cannot outgrow the table's columns, because dropping one ends the epoch. Ending the epoch at each
`ADD COLUMN` instead would have kept all of the table's files. An epoch also says whether the view was populated, and ends when that changes. A backup has no copy of such a view.

## Test

`HistoryInteractionTest.restoresOnlyTheColumnsThatExistedAtThatTime` and `refusesAPastReadOfAMaterializedViewThatHadNoData`
