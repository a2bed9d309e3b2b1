# Two open transactions made a third team's lookups fail

## Found by

An independent review of the query history against P7, confirmed on a running cluster.

## Symptom

Two teams each held an idle transaction with 700 long `GRANT` statements. A third team's lookups then got 53000 in 6,179 of 10,617 cases, with a healthy writer.

## Cause

Above 64 MiB for all teams, every team's limit fell from 32 MiB to 512 KiB, which a busy team exceeds between two polls. One team may hold 48 MiB, and no writer can remove the
statements of an open transaction.

## Fix

The limit falls gradually: it is half of what is free of 128 MiB. Teams that fill their limits in turn get about 48, 34, 20 and 11 MiB, and leave a fifth team 5 MiB.
A team counts with at most 48 MiB, because the end of its queued tickets can add more without a check.

## Test

`AuditRegistryTest.openTransactionsOfOtherTeamsLeaveRoomForABusyTeam`
