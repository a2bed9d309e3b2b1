# FE1: a planned stop resets the connection of a pipelining client

## Found by

The independent test of the fix of [FA1](FA1-stop-truncates-response.md). 0.4.0 has it too.

## Symptom

A client sent a `SELECT` of 1 MB and an `INSERT`, and one more statement after its coordinator's SIGTERM. When it began to read, it got a lost
connection instead of the result, the tag of the committed `INSERT` and 57P01.

## Cause

By the code, the socket is closed while its send queue still holds the responses. Unread or later input makes Linux reset the connection and
discard that queue.

## Fix

Before it sends 57P01, a drained connection waits until the client's machine has acknowledged every earlier byte. The first analysis
gave up because Java cannot read the send queue, and waiting for the client to close would delay every stop by a timeout. But the transport already calls `setsockopt`
natively, and `TCP_INFO` has the unsent and unacknowledged counts, so an idle client costs one system call.

`SIOCOUTQ` was not used: it gives the byte count alone, and the wait must also end when the client has reset the connection. The output must stay open during
the wait, because input after both directions are shut down resets the connection.

## Test

`SlowReaderStopTest.completesTheResponseOfAClientThatSendsAnotherQuery`, which was expected to fail before. It now also requires the 57P01.

## Cost

A client that does not read its last responses delays a stop for up to `--stop-timeout`, now also if they fit into the coordinator's socket buffer.
