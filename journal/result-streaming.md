# Keep a client with a cursor busy

## Problem and evidence

JDBC read 10 million rows only 1.5 times as fast as from PostgreSQL. With a fetch size, the driver alternates: it receives
all rows of a fetch, and then the application processes them. The coordinator formatted more slowly than the driver
received, and was idle during the processing. The roofline is the client's own thread.

## Options

The 8 million rows of `charges`, 9 columns, a fetch size of 10,000, every value read and summed into a checksum. 6 cores of
a shared machine, so the runs are not strictly comparable. Cells list a new client's first run, and its second if any.

| Option | Time (s) | Client's thread (s) | Coordinator's session (s) |
| --- | --- | --- | --- |
| 0.1.0 | 7.8 | 5.6 | 4.1 |
| Faster formatting | 6.8, 5.6 | 5.2, 3.8 | 2.3, 2.4 |
| And the next fetch encoded ahead | 6.0, 5.0 | 5.0, 4.1 | 2.8, 3.3 |

Faster formatting takes the NULL flags once per batch, stores a decimal as two overlapping words, keeps the send buffer
between fetches, and lets C2 compile the JDK's helpers.

## Decision

Both. Rows are encoded ahead from a preview of the spool, which neither consumes nor waits. The result is discarded if any
other statement runs first, so `FETCH`, `SET TIME ZONE`, cancellation and errors behave as without it. Each page is
decoded twice, at 9 ns per row. An idle cursor holds about 2 MiB at most, through a soft reference.

In [three alternating runs](control-path-cost.md#version-020-against-010) on a quiet machine, d0da908 took 5.85, 6.43 and
6.57 s, and b6c3193 4.13, 4.22 and 4.29 s, with equal checksums. The client's thread was then busy for 90% of the time.

Formatting on the workers was not built. It would multiply the bytes in the network and the spool, and cannot help a client
that is already the bottleneck.

## Wrong guess

The server's formatting was taken to be the whole gap. The client's thread was already busy for 72% of the time.
