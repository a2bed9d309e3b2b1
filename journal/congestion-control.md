# Replace BBR between nodes, and probe connections to a restarted worker

## Problem and evidence

After a machine returned, single queries waited for up to 31 s. That was [put down to stale connections](faults-on-400-workers.md#when-a-machine-returns), which are one of two causes.

The other showed in the closes that `bin/test-faults --isolated congestion` runs after each fault, and whose time it does not check. With seed 5501, the close after a slow link took 22.8 s instead of 8, and the close after a
partition 34.4 s, with a p99 of 30.9 s. **The second had no retry**, so no message was lost. The links were idle for three quarters of it, and a dozen queries ended within 0.2 s of each other. In the first, one worker got no keep-alive
from a peer for 6 s, over 20 s after the link had its rate back.

That kernel's default congestion control is BBR. In later closes of the same run, `ss -ti` showed connections with a backlog that BBR paced at 110 to 400 kbit/s, on links of 50 Mbit/s. BBR takes a long period of loss for a traffic policer, and
then holds the rate that it measured for 48 round trips. At one packet for each round trip and a rate from a partition, that would be about half a minute. This explanation fits, but `ss` did not run during the two slow closes.

## Options

One run for each row, on 8 cores that other work shared.

| Congestion control | Closes after a fault (s) | Dropped packets without a fault | p99 without a fault (s) |
| --- | --- | --- | --- |
| BBR | **22.8, 34.4**, 8.2, 8.5, 9.0 | 9,500 to 10,000 | 4.4 to 5.4 |
| Reno | 8.6, 8.0, 8.0, 8.1, 8.0 | 3,400 to 3,700 | 3.9 to 4.4, and 5.9 in the first |
| CUBIC, beside a build | All four below 9.5 | 2,500 to 2,900, and 4,700 in the first | 4.6 to 6.1, and 10.4 in the first |

In 46 further closes after faults with Reno, one took over 9.5 s: 12.6 s, when the close without a fault took 13.1 s too.

## Decision

A socket whose congestion control is BBR gets Reno. Any other choice stays, so most hosts see no change. CUBIC is as good here, but only a privileged process may choose it on a host whose default is BBR.
The [send window](send-window.md) limits what is in flight anyway. Reno is slower than BBR on a long path with random loss, which no cluster should span. With 5% loss on one host's link, the p99 was 0.97 to 1.22 times that without.

On loopback, four workers ran the full close at scale 0.1 in turns with either. The last three closes took 45, 44 and 41 s of user time with Reno, and 45, 44 and 43 s with BBR. Their elapsed times, on shared cores, were
10.2, 13.8 and 8.9 s against 10.5, 11.0 and 8.5 s. No quiet machine timed that.

## Stale connections

A host that loses power closes nothing. After its restart, a peer's first message on the old connection gets a reset and is lost. If that message was the stream's only one, the producer has finished, and the consumer
never knew the connection. It learned of the loss from its next keep-alive to the producer, which a wide query sends every 9.6 s. The next attempt then met another old connection, so three attempts took 31 s. With TLS the new process
connects to its peers by itself, but to ten a second.

| Option | Result |
| --- | --- |
| TCP keep-alive after 5 s instead of 60 | Not built. 400 idle workers would send 64,000 packets a second. |
| The next handshake reports that a connection was lost | Not built. It would fail attempts that began after the loss. |
| **The reply to a heartbeat names the workers that have registered since** | Each worker probes only those connections, within a second. A restarted worker gets few reads that early. |
| **A consumer asks the last eight producers of an exchange every 2.4 s** | It bounds the wait for another lost end marker, but only if the query has exited on that producer. |

On one machine, 24 workers reconnect within 2.4 s, so neither change shows there. On [400 workers](faults-on-400-workers.md#the-returns), no attempt failed between workers after a restart. After a partition, one write still waited for 60 s.
