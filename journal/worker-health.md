# Share one verdict on workers through the managers

## Problem and evidence

A machine that reached the managers but not some peers stalled wide queries for 60 s per attempt. Each of 50 coordinators
found that out alone, and its probes succeeded, because they tested another link than the broken one.

## Options

| Option | Result |
| --- | --- |
| A shorter keep-alive timeout | Tried [before](large-clusters.md): congestion then fails healthy queries. |
| Share the coordinators' suspicions | Not built. The first suspicion still takes 60 s. |
| Workers probe the links that they miss, and the leader finds the few nodes that explain all broken ones | Chosen. It replaces the coordinators' own probes and each query's list of failing hosts. |

The straggler detector, the slow start and the measured delays remain, as inputs of one `WorkerHealth`. Each answers a
different question, and their constants had been tuned separately.

## Wrong guess

The first version called a link broken after one probe timeout of 1.5 s, and failed any stalled attempt that used a blamed
worker. It passed every local test. On 400 one-core workers with TLS and no fault, the leader blamed a worker 34 and 181
times in two closes, and 616 and 450 attempts failed. The probable causes: probes waited behind handshakes and pages, and
an attempt of 400 workers always uses a blamed one.

A link is now broken only if no byte at all arrives during two probes, and an attempt fails early only if it waits on that
link. Detection takes about 5 s instead of 3. With TLS, nodes also connect before their first query.

## Planned stops

The same report carries a worker's SIGTERM. A coordinator's results go to other coordinators instead of its disk, where
they would be unreadable during the restart. In one run, two coordinators and four workers restarted in turn under 12 clients:
none of 2,512 tickets failed or was repeated, and nine sessions ended with 57P01 between statements. Each stop took 0.7 to 1.8 s.
