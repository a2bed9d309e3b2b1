# KC7: Messages in transport queues count against no team (open)

## Found by

The tests on 400 workers for 0.4.0, by reading.

## Symptom

None was seen in a run. On a congested network, the shuffles of one team can hold heap and socket buffers outside its share.

## Cause

`OutboundStream` releases the memory of a message when it queues it. Producers wait above 1 MiB for each connection, but
the first message of each stream does not, so the queues grow with the number of streams.

## Fix

None was attempted. The transport would have to report when it has written each message.

## Test

`StreamTest.countsMessageThatWaitsBehindBacklog` is expected to fail. It shows the gap in the accounting, not an exhausted
heap.

## Cost

None.
