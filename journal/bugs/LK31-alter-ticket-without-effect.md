# LK31, LK49: a confirmed `ALTER TICKET` had no effect

## Found by

`bin/test-faults layout`, once, just after a coordinator's pause of 70 s.

## Cause

The statement took a ticket that was still queued with another priority for the result of a later change. The suspected loss of the command with the lease cannot have happened:
0.6.0 applied such commands. The managers do ignore the command while the ticket runs, and an attempt that is lost with a paused coordinator queues the ticket again. That fits the report,
but the run itself was not reproduced.

## Fix

Commit 57c89404 repeats the command until it reads the new priority. Now that the managers do drop late commands, `ALTER TICKET`, `CANCEL TICKET`, `ERASE TICKETS`, a drain and a
finalization use `sendConfirmedCommand`, which fails if its command was refused.

## Test

`DroppedCommandTest` drops the command with the lease, and makes the manager ignore it once. They fail without the refusal and the repetition.

## Cost

None.
