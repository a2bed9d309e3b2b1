# Bound the pages in flight with an adaptive window

## Problem and evidence

On 400 workers, a machine's loss dropped 1.9 million packets and failed 61 queries ([KC1](bugs/KC1-congestion-after-machine-loss.md)).
Loopback does not congest, so no test showed it.

`bin/test-faults --isolated congestion` has 8 hosts with 3 workers each. Each direction of a link carries 50 Mbit/s and queues
128 KiB. 36 analysts each send three shuffles, 580 MB in all, beside writers and counts. The busiest link needs about 12 s for that.
The fault comes after a quarter of the close and lasts to its end. All figures are from 8 cores that other work shared, with TLS and BBR.
The kernel had `tbf`, but not `netem`, `fq` or `prio`, so links have no delay and no random loss.

0.5.0 shows the loop even without a fault: connections stay in backoff for 6 s, keep-alives time out, and the repeated attempts add load.

| Seconds / p99 (s), one run each | 0.5.0, seed 7103 | Final, seed 7103 | Final, seed 7105 |
| --- | --- | --- | --- |
| No fault, four runs | 24 to 33 / 16 to 21 | 14.1 to 14.7 / 10.1 to 12.0 | 14.4 to 15.8 / 9.2 to 12.2 |
| Power loss | 42.5 / 32.3 | 20.0 / 14.6 | 21.4 / 16.6 |
| Pause | 41.7 / 20.4 | 20.6 / 16.0 | 21.3 / 16.0 |
| Cut off | 42.2 / 36.7 | 22.2 / 18.0 | 21.3 / 14.5 |
| Partly connected | 39.8 / 28.4 | 21.1 / 17.3 | 20.3 / 14.3 |
| Retries without a fault | 9 to 27 | 0 | 0 |
| Retries with one | 45 to 89 | 25 to 44 | 35 to 45 |
| Dropped packets (thousands) | 113 to 221 | 22 to 27 | 22 to 31 |
| p99 of counts without a fault (s) | 4.3 to 8.1 | 0.3 to 0.8 | 0.4 to 0.9 |

The 0.5.0 column ran beside another cluster, on busier cores, and has an older planner and engine. The next table isolates the window.
No run of either version failed a query, returned a wrong answer or marked a healthy worker dead. The test thus reproduces the
retries, but not the failures of 400 workers.

**The target of 1.5 times is met for the time in 7 of 8 final runs (1.35 to 1.57), and for the p99 in 4 of 8 (1.21 to 1.81).**
The command passed 4 of those 8. The busiest link is in use for 82 to 91% of a close with a fault, and the rest is mostly the 1.5 to 2.5 s of detection.
A further gain had to come from losing less of the running shuffles, or from spreading the lost host's scans over more links: see [machine loss](machine-loss.md).

## Options

aed86ba8 switches these variants on a running cluster, and 38148ee6 removes the losers. Each cell is one run, seed 7102.

| Variant | No fault (s) | Dropped (thousands) | Retries | Power loss (s) | Retries |
| --- | --- | --- | --- | --- | --- |
| No limit | 26.2 | 154 | 14 | 35.9 | 78 |
| No limit, wide retries delayed by up to 2 s at random | | | | 45.8 | 92 |
| A fixed send window of 1 MiB, as in the removed design | 26.8 | 119 | 20 | | |
| Adaptive send window, 30 ms, at least 1 message | 18.2 | 13 | 0 | | |
| The same, 2 messages | 18.1 | 23 | 0 | 25.3 | 35 |
| **The same, 60 ms, 3 messages** | 15.6 | 24 | 0 | 25.8 | 37 |
| The same, 100 ms, 4 messages | 15.4 | 34 | 0 | | |
| 60 ms and 3 messages, with delayed retries | | | | 29.0 | 41 |
| Adaptive credit from each receiving worker, 30 ms, 2 messages | 16.8 | 28 | 0 | | |
| The same, 60 ms, 3 messages | 16.4 | 34 | 0 | 30.9 | 40 |

- **Receiver credit** was no faster, and needs three messages for each page message instead of two for each eighth of a window.
- **Delayed retries** waited before their plan, which also holds the team's queue. A delay after the grant was not tried. The window already
  serves a team's retries one after another.
- **Cancelled attempts** need no mechanism: a waiting message stays in its stream. That gain was not measured alone.
- **A second connection for probes** was not built. At most one window of pages precedes them, and heartbeats have connections without pages.

Four later changes:

| Change | Evidence | Gain |
| --- | --- | --- |
| One message at a time to a congested host | In 2 of 12 faults, a neighbor of the lost host was then called unreachable, which repeated 30 more attempts | No such wave in the next 12 faults. Four faults took 20.3 to 23.1 s instead of 21.7 to 25.1, with a new scheduler in between. |
| The oldest ticket gets 7 of a team's 8 turns instead of half | The p99 was a query in the middle of its team's queue | p99 with a fault 14.6 to 18.0 s instead of 15.5 to 20.4, which is within the noise |
| Verdicts outlast one more broken link | A partly connected host returned to the plans, probably when a fourth worker of 24 seemed unreachable. That close took 38.4 s. | 25.1 s in the next run, with another window size |
| Peers delay a death verdict to 10 s | The run on 400 workers | None here. `DeathVerdictTest` and the simulator run it. |

## Decision

The adaptive send window, for pages to other hosts. A cluster on one host does not use it, and no close was timed there.

**Its first version cost time where the cores are the limit.** With links of 10 Gbit/s and three workers for each core, the close took a median of
4.2 s (3.0 to 6.0) with the window and 3.5 s (2.5 to 5.2) without, in 11 alternating runs each of aed86ba8. Probably the wait for a core looks like
congestion, which shrinks the window until each message has a probe.

## Shrink only during loss

A wait for a core delays an acknowledgement as a queue does, but the kernel retransmits only for the network. With 10 Gbit/s and three workers for each core, a host retransmitted 0.3% of its segments, in
bursts of up to 18 a second. With 50 Mbit/s it retransmitted 10%. The window now shrinks only within 2 s of a cumulative excess of 20 segments over 1%. The first guess, 3 segments and 0.5% in 100 ms, was within those bursts.

On a quiet machine, 24 workers shared 6 cores and had links of 10 Gbit/s. Four closes without a fault took 22.6, 22.9 and 20.6 s in all when every late acknowledgement shrank the window, and 23.0, 20.2
and 18.3 s with the new rule (alternating, seeds 9141 to 9143). **That is 7% less, which is within the noise.** No run without any window was made beside them.

400 real workers retransmitted 0.8 to 2% with the earlier window, so there it will shrink for much of the time. Without any window, one of their closes collapsed at 4.8%.

## One overloaded receiver

Twice, a close lost 6 s or more to a single pair of workers, once with no fault at all. `--faults SLOW_LINK`, where one host has 10 Mbit/s, reproduces that. `ss` showed connections
to that host with 3 to 6 consecutive timeouts, and the next retransmission up to 21 s away. Probes do not notice, if the pair has two connections and the other one works. One run each, seed 8417:

| Variant | Time (s) | p99 (s) | Retries | Workers called unreachable |
| --- | --- | --- | --- | --- |
| The window alone | 58.9 | 29.7 | 120 | 10 |
| Each sender leaves a growing gap between its messages to that host (684221a6, removed by 106f86c8) | 50.2 | 45.8 | 56 | 3 |
| **TCP retransmits at least once a second** (set for the whole namespace) | 35.0 | 26.4 | 0 | 0 |

The limit is the socket option `TCP_RTO_MAX_MS`, which older kernels than 6.15 refuse. It ends the retries, but that link is [still the bottleneck](slow-machines.md#open).

Open: 400 senders can still overload one receiver with a message each. Results and segment copies bypass the window. After a partition heals, connections that were
in backoff close one by one, which repeated up to 27 attempts in the next close.

## Wrong guesses

- **A fixed window would do.** 1 MiB is right for 290 MB/s and useless at 6 MB/s.
- **The first runs measured links.** They took 14 s even at 10 Gbit/s, because AES runs in software without C2. The test now compiles only the ciphers with it.
- **The links had jumbo frames.** Connections keep the segment size of their handshake, and the MTU was set later. With 1,500 bytes, the close without
  a limit took 15.8 s despite 258,000 drops, and the adaptive windows took 16.7 to 18.7 s. They only cut the p99 of counts, from 4.1 to 0.5 s.
- **The ratio shows a collapse.** The first run of 0.5.0 had ratios of 0.7 and 0.8, because its closes without a fault had collapsed too. The test
  now also refuses a retry without a fault.
- **A fault ends when its links return.** A baseline directly after it had 4 retries, or was slow because restarted workers get fewer reads. An extra close now comes between.
