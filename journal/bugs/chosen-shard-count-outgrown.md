# Keep a chosen shard count that was once the default

## Symptom

After a cluster had grown from 4 to 16 workers, `ShardCountPolicy` planned 16 shards for a new table `WITH (shards = 8)`. The manual promises that a chosen count stays.

## Cause

Only the placement group recorded that its count was a default. Small tables without a key never leave that group, so it stayed outgrown for ever, and so was each table that joined it.

## Fix

The group lists the tables that join it when its count is no longer the default, and growth skips them. No group of 0.5.0 is marked as a default,
so an old log and an old snapshot both give an empty list. `ShardCountPolicyTest` fails without it.

A table that had its count before that became the default still moves with its group, as the manual now says. So does one that `UNDROP` has brought back.
