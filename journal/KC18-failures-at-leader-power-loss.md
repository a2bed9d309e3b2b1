# KC18: 275 queries failed at once in the close in which the leader lost power

## Found by

The [full close with faults](large-clusters.md#the-full-close-with-faults) on 400 workers.

## Symptom

275 of 6,000 queries failed, each at once. The checker found no wrong answer or lost write in the requests recorded beside
that close.

## Cause

Unknown. A coordinator machine had lost power in the previous close, so the clients may have used dead connections to it.
That was not confirmed.

## Fix

Open.

## Test

None. It was seen once, on 400 workers, was not reproduced, and no test shows it.
`ManagerFaultTest.queuedTicketsKeepTheirOrderWhenLeadersCrashAndPause` loses no ticket when a leader crashes or pauses on one
machine.

## Cost

None.
