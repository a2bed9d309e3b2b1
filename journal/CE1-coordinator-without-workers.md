# CE1: a coordinator that reaches no worker keeps its HTTP tickets (partly open)

## Found by

The independent test of the control plane under network partitions.

## Symptom

A coordinator was cut off from all workers, but reached the managers. Its `/health` stayed 200. Its HTTP tickets failed after six
minutes, although another coordinator was idle. Each retry blocked the team's `fifo` queue for up to 5 s.

## Cause

`/health` used only the managers' view of the workers. A ticket changes its coordinator only at a drain or at the expiry of a lease.

## Fix

`/health` asks every live worker for its status, and returns 503 unless one answers within 2 s. A load balancer therefore stops
using that coordinator.

**Open:** the tickets that it has accepted stay with it. Stopping it moves them. No handover was built: it needs a new command and rule
in the managers' state machine, and a limit for the case that no coordinator reaches a worker.

## Test

`CoordinatorPartitionTest.isUnhealthyUntilItReachesAWorker`. `anotherCoordinatorRunsItsHttpTicket` is expected to fail.

## Cost

Each health check sends one small request to each live worker, and waits for the first reply.
