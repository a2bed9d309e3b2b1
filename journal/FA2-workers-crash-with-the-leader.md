# FA2: writes failed at once if workers crashed together with the leader

## Found by

The independent check of recorded histories. 0.4.0 has it too.

## Symptom

The leader and two of four workers were killed, and restarted after 8 s. 8 of 20 queued HTTP writes failed with 40001, at most 2.3 s
after their admission. With one of two workers, all 20 did.

## Cause

Since [AH1](AH1-queued-writes-fail-while-workers-start.md), a write that lacks replicas is delayed, but only if the catalog lists them as dead. A new leader has not seen their
connections close, and waits 4.5 s for their heartbeats. Until then, a write used up its eight attempts without a delay.

## Fix

The first four attempts of a write that was not durable are also delayed if the catalog lists enough live replicas. That takes 7 s.

## Test

`ClusterLifecycleTest.queuedHttpWritesWaitForAWorkerThatCrashedWithTheLeader` failed without the fix.

## Cost

A write that live replicas fail to store is repeated 0.7 s later, and gets its error up to 7 s later.
