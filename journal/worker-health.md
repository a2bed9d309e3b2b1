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
timeout adapts between 0.4 and 3 s, and the leader pushes each verdict. On 80 workers a verdict takes 0.5 to 1.5 s, unless there was a recent false alarm. Each safeguard below answers a measured failure.

| Version | What happened without a fault | Safeguard |
| --- | --- | --- |
| Two broken links blame a worker | During packet loss, 54 false verdicts and 280 repeated attempts | Twelve links, or fewer for longer: 6 verdicts |
| Every verdict is immediate | On 400 workers, 400 to 500 repeated attempts added to the congestion that caused them | Verdicts that soon prove wrong delay the next ones by up to 8 s |
| Every silent link is probed | Probes and keep-alives were an estimated half of the packets on 400 workers | 20 probes a second until some get no answer |

600 clients repeated month-end queries with TLS. Each fault lasted 14 s, and killed workers restarted after 10 s. The table has the worst 10 s p99 over that of the 10 s before
the first fault. The target is 2.5.

| Fault | 0.2.0, 80 workers | a6106749, 80 workers | acc8c9c2, 400 workers |
| --- | --- | --- | --- |
| None: p99 (s) | 3.2 / 3.6 / 3.2 | 5.1 / 3.7 / 3.1 | 9.9 |
| 10% killed | 1.9 / 1.6 / 2.1 | 1.3 / 2.0 / **2.6** | **3.3** |
| 10% cut off | 3.0 / 3.3 / 4.1 | 1.5 / 1.7 / 2.2 | **2.8** |
| 10% paused | 4.2 / 3.0 / 3.4 | 1.4 / 1.4 / 2.2 | 2.3 |
| One machine sends 1 s late | 10.3 / 8.5 / 7.1 | 2.2 / 1.6 / **3.1** | 2.1 |
| One machine is cut off from 30% of the workers | 4.0 / 4.0 / 4.3 | 1.2 / 1.6 / 2.1 | **2.6** |

No answer was wrong, and only one query failed, on 0.2.0. The 80 workers had 17 million rows, and the 400 had 333 million. Faults were as little as 12 s apart, so each includes some recovery from the one before:
alone, the late machine cost 1.2 / 1.0 / 1.3, over a p99 of 4.6 s. After a kill, p99 is no better than in 0.2.0.

**On 400 workers the fast verdict hardly acts.** About once a minute, some single worker is silent for a moment, probably in a collection. Each such false alarm renews the delay for all workers, so the
heartbeat timeout of 4.5 s found the paused and the cut-off machines first, and the partial partition took 8 s. A whole silent host should probably be exempt from that delay.

**The keep-alive waits of 48 and 60 s** in [0.3.0](large-clusters.md#release-030) had nothing to do with the partial partition, as far as a reproduction shows. A producer wrote its last
page into a connection to a machine that had restarted, and finished. Its node answered every probe. A keep-alive now says that the sender has finished, so the consumer knows that a message was lost.

**Without a quorum of managers, statements still wait.** Letting the survivors continue when the others refuse connections was rejected: a refusal does not prove that a
manager is dead, and a restarted one may have a stale disk. The client now gets a notice that says why it waits.

## Planned stops

The same report carries a worker's SIGTERM. A coordinator's results go to other coordinators instead of its disk, where
they would be unreadable during the restart. In one run, two coordinators and four workers restarted in turn under 12 clients:
none of 2,512 tickets failed or was repeated, and nine sessions ended with 57P01 between statements. Each stop took 0.7 to 1.8 s.

With TLS, five workers and streamed results, 1 of 3,335 tickets failed in three rounds. A worker had exited as soon as its last task ended, probably before that task's pages
had arrived. Since 6e439148 it waits for a second: none of 16,084 tickets failed in twelve rounds. 0.2.0 took turns with three of those, and failed 6 / 7 / 10.
