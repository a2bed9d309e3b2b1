# KC1: a machine's loss at peak failed queries on 400 workers

## Found by

The [full close with faults](large-clusters.md#the-full-close-with-faults) on 400 workers.

## Symptom

After one machine lost power, 61 of 6,000 queries used up their attempts and failed with 40001. No result was wrong.

## Cause

All shuffles restarted at once, the network dropped 1.9 million packets, and healthy workers were marked dead, which
restarted more shuffles.

## Fix

Open. Since ad6ba9b, a grant under which nothing ran is not counted as an attempt. That was never tested at this size, and
does not limit the congestion.

## Test

None. It was seen once, on 400 workers and a real network. No reproduction on one machine was attempted, and no test shows
it.

## Cost

None.
