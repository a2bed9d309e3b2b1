# MW1, MQ1: plans lost the shard count of a spread table

## Found by

The independent tests of writes and of queries on a busy cluster.

## Symptom

XX000 (`ArrayIndexOutOfBoundsException` in `SpreadRouter`) once a table's hot keys were spread: always for many `MERGE`, `INSERT … SELECT`,
`CREATE TABLE AS` and `REFRESH` statements (MW1), and for some reads while a small cluster was busy (MQ1).

## Cause

An exchange of hot keys names shards, so its consumer needs one partition for each. Only the consumer recorded that number. A write rebuilt its
last stage without it (MW1). The reader of stored rows lost it in an outer join, and consolidation then gave that stage one partition (MQ1).

## Fix

The producer now states the partitions that its consumer must have, and a stage takes the number from its producers. Every assignment of workers
checks each producer against it (`PhysicalPlanVerifier.verifyConsumer`), also in production.

## Test

`DistributedAnswerTest` now also runs every random query as the source of an `INSERT`. Without the fix, its six default seeds of the general grammar
still passed, because they rarely group by the key and another column. Two directed cases fail: six of six seeds for MW1, and one of six for MQ1.
All cases pass 50 seeds, with consolidation on and off.

## Cost

One comparison for each exchange of a plan.
