# VE2: a planned restart failed a write that began during the stop (partly open)

## Found by

The independent test of the fix of [TO2](TO2-restart-fails-open-write.md).

## Symptom

On two hosts, a transaction wrote while a worker was stopping. After the restart its `COMMIT` got 40001.

## Cause

The worker waited only for writes from before the signal. A commit does not count a restarted worker, and this one was the
shard's only replica on the second host.

## Fix

After its wait the worker asks for the open writes again, and repeats that after each wait of more than 1.5 s. Waiting until no
write is open was rejected, because overlapping short writes would hold every stop until its timeout.

Open: a write that begins after the last check still fails. Under a stream of writes, that check is about a second before the exit.
A complete fix needs a restarted worker to confirm the files of open writes. That was not built.

## Test

`WorkerControllerTest.stopWaitsForAWriteThatBeganDuringItsWait` failed without the fix, and
`stopEndsUnderASteadyStreamOfShortWrites` covers the ordinary case.
`RepairProtocolTest.commitsAWriteAfterTheOnlyWorkerOfTheSecondHostHasRestarted` is expected to fail.

## Cost

Short writes delay a stop by about one more second. Overlapping writes of more than a second each can delay it until `--stop-timeout`.
