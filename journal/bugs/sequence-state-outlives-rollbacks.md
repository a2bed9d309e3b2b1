# The values of uncommitted sequences outlived a rollback

## Found by

Reading the code.

## Symptom

None was seen. `SessionSequences.uncommittedValues` kept an entry for each rolled-back `CREATE TABLE` or restart until the session's next commit of a change.

## Cause

Only that commit cleared it.

## Fix

The end of every transaction clears it, and a rollback to a savepoint removes the undone entries.

The same reading suspected the timeout of a day in `WorkerQuery.requestSequenceValues`. That is no bug: the loss of the connection fails the request (`RpcEndpoint.onConnectionLost`), the end
of the query ends the driver's wait, and the timer is removed with the request. A shorter timeout would only fail inserts during an election.

## Test

None was added, since no statement can observe the map.

## Cost

None.
