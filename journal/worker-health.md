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

## Detection within a second

Five seconds of detection is longer than the fault-free p99, and every wide query waits for it. Since 0.4.0, a node tracks its links across queries, its probe
timeout adapts between 0.4 and 3 s, and the leader pushes each verdict. On 80 workers a verdict takes 0.5 to 1.5 s. Each safeguard below answers a measured failure.

| Version | What happened without a fault | Safeguard |
| --- | --- | --- |
| Two broken links blame a worker | During packet loss, 54 false verdicts and 280 repeated attempts | Twelve links, or fewer for longer: 6 verdicts |
| Every verdict is immediate | On 400 workers, 400 to 500 repeated attempts added to the congestion that caused them | Verdicts that soon prove wrong delay the next ones by up to 8 s |
| Every silent link is probed | Probes and keep-alives were an estimated half of the packets on 400 workers | 20 probes a second until some get no answer |

**The keep-alive waits of 48 and 60 s** in [0.3.0](large-clusters.md#release-030) had nothing to do with the partial partition, as far as a reproduction shows. A producer wrote its last
page into a connection to a machine that had restarted, and finished. Its node answered every probe. A keep-alive now says that the sender has finished, so the consumer knows that a message was lost.

**Without a quorum of managers, statements still wait.** Letting the survivors continue when the others refuse connections was rejected: a refusal does not prove that a
manager is dead, and a restarted one may have a stale disk. The client now gets a notice that says why it waits.

## Planned stops

The same report carries a worker's SIGTERM. A coordinator's results go to other coordinators instead of its disk, where
they would be unreadable during the restart. In one run, two coordinators and four workers restarted in turn under 12 clients:
none of 2,512 tickets failed or was repeated, and nine sessions ended with 57P01 between statements. Each stop took 0.7 to 1.8 s.
