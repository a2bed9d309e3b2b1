# KC33: A message above 256 MiB gave a broken pipe instead of 08P01

## Found by

The review of the runtime for 0.3.0, by reading.

## Symptom

A client that sends its whole message before it reads got a broken pipe, and never saw the error.

## Cause

The coordinator sent the error after the message's header and closed the socket, which reset the client's write.

## Fix

After the error, the coordinator closes its output and the session, and discards the input until the client disconnects. That
lasts at most a minute, or before a login the rest of the startup timeout.

## Test

`WireProtocolTest.reportsAnOversizedMessageToAClientThatSendsItWhole`. It failed with a broken pipe without the fix.

## Cost

Such a connection stays open for up to a minute.
