# LK26: an erasure did not name the workers that kept a value

## Found by

The review of the documented limits of 0.6.0.

## Symptom

`ERASE TICKETS` succeeded silently while a worker had a quarantine directory, or a worker or coordinator was down.

## Cause

It asked only the managers and the live coordinators.

## Fix

From cluster version 2 it asks the workers too. A quarantine directory fails the statement, as a manager's damaged file does. Nodes that are
down delete their copies by themselves when they return, so a warning names them.

The cluster does not know of removed nodes' directories, backups, logs or free disk blocks. The manual lists them.

## Test

`ErasureScopeTest.namesAQuarantineDirectoryAndAStoppedWorker`

## Cost

One concurrent request to each worker.
