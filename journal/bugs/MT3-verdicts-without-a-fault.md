# MT3: healthy workers got verdicts in every close

## Found by

The run of 0.6.0 on 1,000 workers. The lost report was found by `bin/test-faults --isolated stalls`.

## Symptom

Four closes discarded 795 attempts without a fault, most with "some nodes cannot reach worker" or "is slow". A stalled worker could also cause "the report of worker ... was lost".

## Cause

Timeouts of 0.2 to 0.6 s and a quorum of 12 links applied at any size, and ignored other signs of life. Among hundreds of workers, one is always starved or behind with its reads.
A worker also answered that it had finished before it sent its report, and the coordinator allowed only a second between the two.

## Fix

A stall tolerance and a quorum that grow with the cluster, with heartbeats and TCP acknowledgements as proof of life. The answer now follows the report. [The decision](../false-verdicts.md) has the options and the measurements.

## Test

`bin/test-faults --isolated stalls` and `ReportOrderTest` failed without the fix. The former can still fail in its cold close on a busy machine. `LinkTrackerTest`, `HealthAggregatorTest`, `LinkRateTrackerTest`, `DelayTrackerTest` and `TransportTest`
cover each rule, through methods that the old code lacks.

## Cost

From 200 workers on, running queries wait 4.5 s for one paused process instead of about 1 s, and 5 s for a slow link or CPU. A lost host takes up to 0.4 s longer, besides the time to reach the larger quorum. `HealthReport` has a new component in cluster version 2.
