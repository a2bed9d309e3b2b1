# MW4: a layout change failed the batches that waited for it

## Found by

The independent test of hot keys on 0.6.0.

## Symptom

A batch of `UPDATE`s in a transaction got 40001 when the table's hot key was spread. The same statements succeeded one at a time.

## Cause

A batch is planned as lookups by a key that determines the shard. After the swap it no longer did, and a batch has no text to analyze again.

## Fix

`BatchRunner` treats that failure like a statement's own error, and divides the batch. The parts are analyzed again, and run singly if they must.

## Test

`LayoutChangeTest.runsAQueuedBatchWhoseKeyNoLongerDeterminesTheShard` failed without the fix.

## Cost

None.
