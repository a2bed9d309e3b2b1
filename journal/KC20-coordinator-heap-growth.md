# KC20: a coordinator's heap had not leveled off after 30 minutes

## Found by

The soak in the [audit of the promises](promise-audit.md).

## Symptom

After 30 minutes of load, a coordinator's heap still grew by 0.4 MiB a minute. No coordinator has run out of heap from it.

## Cause

The parts that were identified are bounded: the queue history at an hour, table changes at 8,192 and the plan cache at 4,096
entries. The run was shorter than the first bound, so it neither shows nor excludes a leak. The soak accepts growth of 25%.

## Fix

Open. It takes a soak of several hours to decide, and none was run.

## Test

None. No leak is known that a test could show.

## Cost

None.
