# One team could fill every disk with query history

## Found by

An independent review of the query history against P7, confirmed on a running cluster.

## Symptom

A `READ ONLY` user of a team with `storage_limit = '1MB'` sent `SELECT 1/0` with random 64 KB comments on three connections. In 15 s the history grew by 237 MB in
each replica, which is 57 GB an hour, to be kept for 400 days.

## Cause

The outbox limited only the rows that were not yet stored. The stored ones belong to the team `gangway_history`, which has no limit.

## Fix

`AuditSpace` counts what each team has added lately. While a worker is below its reserve and the history is a large part of the data, the teams with more than a quarter are refused.

Three other designs were rejected without being built:

- Deleting the largest team's oldest rows lets a team erase its history with a flood.
- Cutting texts after a budget hides statements, and short rows still grow without a bound.
- Charging `storage_limit` stops a team whose limit is 0 at its first read, and no team can delete history to make room.

A team can still take the space down to the reserve, so the others' large writes can fail until an administrator deletes its rows.

## Test

`StorageProtocolTest.shortageOfSpaceRefusesOnlyTheTeamThatFillsTheQueryHistory`
