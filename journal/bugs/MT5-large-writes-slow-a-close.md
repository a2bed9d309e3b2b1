# MT5: three large writes made a close 2.5 times as long

## Found by

One run of 0.6.0 on 1,000 workers.

## Cause

The ratio did not repeat, and that run's false verdicts (MT3) probably made most of it. The repeats did show a defect that can provoke them: all producers of an insert into a table without a key began at the same shard.
They sent to one writer at a time, and 24 million rows reached only 37 shards.

## Fix

Each driver moves to a random shard after its first few rows. [Large writes beside a close](../large-writes-beside-a-close.md) has the options and the runs.

## Test

`AssignShardOperatorTest.fillsAllShardsFromManyShortInputs`

## Cost

The shard of such a row is no longer repeatable. A table that an earlier release has filled unevenly stays so until a layout change.
