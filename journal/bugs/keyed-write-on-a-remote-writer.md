# Small writes to a table with a key failed on a large cluster

## Found by

Reading `WorkerAssigner` for where the writers of a feed run, and trying an upsert of 249 rows on 24 workers.

## Symptom

An `INSERT` or upsert of some hundred rows into a table with an enforced key failed after 8 attempts with "cannot read write … its file is missing".
It needed more than 8 writers, and 1.5 times the root of the shard count. No row was stored.

## Cause

A [small insert](../small-inserts.md) gives each range of shards one writer, which need not hold them. A writer of a table with a key looks the keys up in its own
copy of the shard.

## Fix

A write that looks up keys keeps a replica of each shard as its writer.

## Test

`SchedulingTest.looksUpKeysOnlyOnReplicasOfTheirShards` failed without the fix.
