# Open every connection before the first close

## Problem and evidence

On 1,000 workers with TLS, the first close took 44.3 s and the second 8.8 s. Above 512 workers no connection was opened in advance, although the planner lets any two of
up to 1,024 have a stream. Below that size it took long too: a coordinator told 20 workers a second, and each then opened 10 connections a second, so 400 workers needed 60 s.
A worker also ignored all requests but its first, so it did not reconnect after a partition.

A new JVM with a worker's options opened connections to 1,500 transports in another process, one after the other, on an AMD EPYC. Cells are its whole CPU time for each, in ms, from single runs.

| Connections | 1 | 2 to 100 | To 500 | To 1,000 | To 1,500 | The first 1,000 in all |
|---|---|---|---|---|---|---|
| The JDK's providers | 330 | 18.5 | 7.4 | 5.3 | 4.4 | 7.7 s, a third of it in the compilers |
| Amazon Corretto Crypto Provider 2.5.0 | 300 | 13.4 | 7.1 | 4.7 | 3.9 | 6.8 s |

So a one-core worker spent about as long on handshakes as on a whole warm close. On the cluster's slower machines, a first close had 5.8 s of handshakes and 5.4 s of compilation on each worker, against 2.6 s in drivers.

The profile is flat. Of 8.7 s, the compilers have 3.4, the elliptic curves 1.4, the certificate chain 0.3, and the rest is spread over the JDK's TLS classes, sockets and thread switches.

## Options

| Option | Result |
|---|---|
| A native provider for the signatures | 12% less, for a native library on each platform. Not adopted. |
| Conscrypt 2.9.0, which is BoringSSL | 5.2 s instead of 8.7, under a profiler. It needs a native library and an adapter for the trust manager in every node's authentication, to save time that no query waits for any more. Not adopted. |
| No C2 at all, for the handshake's classes, or for all of `sun.security` | 9.3, 9.1 and 11.3 s against 9.7, in single runs |
| One cipher suite, and no session tickets | No difference beyond the noise, and one packet less |
| **The consecutive records of a handshake share a write** | 15 packets for each connection instead of 19 |
| TLS resumption | Not built. The JDK encrypts tickets with a random key of each process, so a ticket is useless at another peer and after a restart. |
| Each worker connects to all peers that it lacks, in cyclic order | Not built. Two that connect at once keep two connections, whose acknowledgements share no packets with data. |
| **The worker that registered later connects, to the latest peer first** | One connection for each pair: 300 for 24 workers and a coordinator. Workers that start together address different peers at any time. |
| **A budget of 40 connections a second, inbound ones included** | By the table, 25 s and a third of a core for 1,000 peers. With the coordinators' 8 s, a cluster is connected 33 s after its last registration. |
| **No new connection while a handshake waits for a core** | Slower machines take longer instead of falling behind. A limit on unfinished connections would stall at a rack that is cut off. |
| **No record buffer for an idle connection** | 8.0 KB of heap instead of 24.8. |
| **TCP keep-alive after 220 s instead of 60** | At most 5 probes a second for each worker. Without any, a firewall that forgets a connection would cost its next query a timeout. |

Above 1,024 workers, a worker connects to its row and column of the grid, which carry all exchanges with over 64 tasks on one side. Narrower ones still open their connections when they need them.

## On 1,000 workers

One run each, on different machines and with other changes between them. The first close took 7.7 s instead of 30.2. In it, the workers' threads outside drivers, I/O, compilers and collection, which make the handshakes, used 200 CPU seconds
instead of 5,804, and the hosts sent 7.0 million packets instead of 30.6.

## Wrong guesses

- *A handshake's cost grows with the connections.* The first benchmark showed 65 ms at 3,000. It had one peer, which pinged all older connections with the same node at each new one.
- *The 86,000 connect timeouts show a full accept queue.* The backlog is 4,096. The run's partition separated 93,000 pairs, which probably explains them.
