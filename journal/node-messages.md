# Send small messages without waking threads, in one encoding for the wire and the disk

## Problem and evidence

Plans, batches and Raft entries all cross the codec, and hundreds of small worker JVMs each pay its start-up cost. The
Raft log and snapshot must stay readable as their records grow. Earlier fan-out measurements showed that thread wake-ups
dominate a short message, and that coalescing cuts a saturated coordinator's cost from 6.6 to 0.5 microseconds each.

## Codec options

One round trip of an expression tree with 63 nodes, in thread CPU time; three alternating runs on a heavily loaded
32-core machine, Temurin 25, SerialGC.

| Option | First use (ms) | Warm (microseconds) | Bytes |
| --- | --- | --- | --- |
| Kryo 5.7.1, classes registered | 163, 194, 185 | 25.0, 25.2, 26.0 | 581 |
| Derived from record components by reflection | 87, 89, 86 | 18.1, 19.4, 20.0 | 1,038 |

Fory and Jackson Smile were not measured. The derived codec was written first, and Kryo was measured afterwards.

## Decision

The derived codec stays. It needs no registration, instantiates only declared types, and has an append-only rule for
growth, so the manager needs no second library for its files. Its cost is size: a case or enum constant takes a
four-byte name hash, which makes the format independent of declaration order. Generated code per record would be
faster when warm and slower on first use; a profile in which plan decoding matters would justify it.

The transport uses selector threads instead of the planned virtual thread per connection. A blocking write could stall
the manager's lock behind a paused peer, and avoiding that needs a writer thread and so a wake-up for each message. With
non-blocking sockets the caller writes directly when the I/O thread sleeps, and frames coalesce when it is awake. This
was reasoned, not measured against virtual threads. It costs a 100-line `SSLEngine` adapter in place of `SSLSocket`.

## Wrong guess

The first version had a client that discovered the leader by subscription. The coordinator and worker state machines
need their own resend logic in order to be simulated, so it was removed unused.
