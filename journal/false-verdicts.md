# Discard no attempt for a worker that is only busy

## Problem and evidence

Four closes on 1,000 workers discarded 795 attempts without a fault ([MT3](bugs/MT3-verdicts-without-a-fault.md)). Two more runs of 79840cc1, with samples of each host twice a second, show two causes.

| Cluster | Failed attempts | What the samples show |
|---|---|---|
| 400 warm workers | 241, all from two verdicts on a host | The hypervisor took 35 to 55% of that host's cores. It retransmitted up to 1,900 segments in half a second, but never stopped sending. The verdicts came about a second after the close began. |
| 1,000 cold workers | 303, of which 292 from verdicts | During the first TLS handshakes, the I/O threads of 69 workers used no measurable CPU time for 2 s or more, and one for 5.5 s. |

On 64 workers and five cores, thread dumps of blocked I/O threads showed the locks of `SendWindow`, `QueryRegistry`, `ExchangeInput`, the TLS engine and the class loader. Drivers with a low priority take those too. Their owners were not examined.

The timeouts were 0.2 and 0.4 s at any size, and 12 broken links sufficed. A wide query meets the longest stall among all workers, so a large cluster reached both in most closes.

## Options

| Option | Result |
|---|---|
| Discard only without TCP acknowledgements | Not built. A stopped process acknowledges, so the scenario's `PAUSE` would wait 4.5 s. A starved network acknowledges late, so the warm verdicts would stay. |
| Any heartbeat prevents a verdict | Not built. A partly connected host sends them all. |
| Repeat only the late task on another replica | Not built. It needs a thread outside the grant, producers that keep their pages, and consumers that drop duplicates. |
| Let a second thread answer probes | Not built. It would need the connections' locks, and the writes that wait for the I/O thread. The heartbeats already are such a signal. |
| **A stall tolerance that grows with the cluster** | Chosen: up to 5 s for a process or a wait for a degraded worker, and 2 s for a host. Plans still avoid a worker after 0.8 s. |
| **Links to an eighth of the workers** instead of 12 | Chosen. It adds about 0.3 s on 400 workers. |
| **The observer asks its kernel** | Chosen. A tick does not count while bytes lie unread or a connect has not begun. One link without acknowledgements stands for a host, so that a machine with one worker does not get the tolerance of a process. |
| **Acknowledgements and heartbeats together are proof of life** | Chosen. A partition stops the former and a pause the latter. The proof expires after 4 s, because a proxy acknowledges too. |
| The whole tolerance for every silent host | Removed in 9a19696c. A cut-off machine among 400 workers got its verdict after 1.9 s, and the p99 was 6.3 s against 3.4 to 4.4. |
| **A third of it once the host's heartbeats have stopped** | Chosen. In 438 half-seconds of closes, no sampled host sent fewer than 338 packets, apart from those that were cut off or restarted. It should need about 1.1 s, but has not run on many machines. |
| **No slow link on a worker that computes**, and a wait counts only while the rate is low and acknowledgements are late | Chosen. An avoided host always has a low rate, so it kept asking for repetitions after its link had recovered. |

`FalseAlarms` is deleted, with its two histories, the exemption of silent hosts and the delays in the vertex cover. It reacted only after the first wave of discards, and then delayed real verdicts by up to 8 s ([KC19](bugs/KC19-false-alarms-delay-verdicts.md)).
So is the separate start of a wait for a slow link. The new conditions replace about as many, so **the number of rules did not fall**.

## Results

### Without a fault

| Cluster | 79840cc1 | After |
|---|---|---|
| 400 workers | 241 failed attempts | None in two runs, one with restarts of racks (changes up to 308e2910) |
| 1,000 workers | 303 | None (changes up to 3dd36b89). Its connections were also [opened in advance](connections-in-advance.md). |

Other changes landed between those runs, and the rules' separate gains were not measured there. Starved hosts still occurred, and plans avoided them for a low rate or for packet loss. That replaces about 55 plans at their grants,
which `attempt` counts although nothing had started. The coordinators' log line `Attempt failed` counts the real losses.

`bin/test-faults --isolated stalls` ran 64 cold workers on five cores of a busy machine. The runs with slow links are now `stalls --links`. Each row includes those above it, and is one run.

| Build | Seed | Failed attempts in closes with stopped processes | With slow links |
|---|---|---|---|
| 79840cc1 | 7311, 7312 | 12, 4 | Not run, 21 |
| The tolerance and the observer's kernel | 7311, 7312 | 0, 1 (a "lost" report) | Not run, 8 |
| The order of reports, and the wait for a slow link | 7313, disturbed by thread dumps | 13 | 5 |
| Proof of life | 7313 | 4 | 0 |

### With a fault

The congestion scenario ran as four clusters of 8 cores on a quiet machine, with seeds 7350 to 7353, in turns. The new build (9a19696c) also has others' changes. Cells list three runs.

| Fault | First failed attempt before (s) | After | Ratio of the p99 before | After |
|---|---|---|---|---|
| Pause | 0.79, 0.79, 0.79 | 1.01, 0.61, 0.86 | 1.35, 1.20, 1.22 | 1.04, 1.24, **1.58** |
| Cut off | 0.77, 0.73, 0.73 | 0.73, 0.73, 0.80 | **1.73**, 1.12, 1.16 | 1.10, 1.24, **1.60** |
| Partly connected | 0.76, 0.80, 0.80 | 0.81, 0.78, 0.72 | 1.20, 1.26, 0.98 | 1.24, 0.86, 1.31 |
| Power loss | 0.47, 0.60, 0.63 | 0.53, 0.55, 0.70 | 1.24, 0.97, 1.03 | 1.06, 1.13, 1.46 |
| Slow link | 1.02, 0.80, 1.24 | 1.73, 1.20, 1.21 | 1.11, 1.16, 1.30 | 1.25, 1.12, 1.21 |
| Slow CPU | 6.6, 3.2, 2.7 | None, 3.3, 5.8 | **1.39**, 1.13, 1.24 | 0.90, 1.18, 1.04 |
| One slow worker | 3.0, 4.5, none | None | 1.08, **1.31**, 1.08 | 0.95, 0.87, 1.18 |
| Packet loss | None | None | 0.84, 0.74, 0.85 | 0.80, 0.97, 0.96 |

The old build passed 21 of 24, and the new one 22. On five cores of a busy machine, the old build passed 11 of 13 runs of all faults, and the stages of the new one 12 of 13. Four slow links in a row failed there three times with both.
In one run each of `rack-peak --silent` at scale 0.1, the ratio of the p99 was 1.53 before and 1.05 after. With 48 hosts of one worker each, two cut-off hosts were found within 0.3 s of the cut's last route, and a paused one after 2.0 s. Their p99 was 1.54 to 1.72 times, and the old build was not run.

## What remains

- **A stall beyond the tolerance is a pause.** Below about 30 workers that is a second, as before, because a paused worker must be found that soon. `stalls` still failed in one of its eight closes, the cold one.
- **One paused process in a large cluster** now holds its running queries until the death verdict, after 4.5 s. A slow link or CPU holds them for 5 s there, and a partial partition for up to 2.4 s. None of these was run at that size.
- In the cold run on 1,000 workers, 11 attempts failed after 6 s without a keep-alive or a coordinator's heartbeat. Those timeouts are unchanged.
- The I/O thread still shares locks with drivers.

## Wrong guesses

- **The warm verdicts come from collections.** Both named a starved host.
- **Twelve observers cannot be wrong together.** They are 3% of 400, and one starved worker can report that many links by itself.

## The fault scenarios afterwards

These ran once each at 93e8f7d4, side by side on cores of their own. `random --faults 40` and `racks` had no violation. `congestion` passed seven faults, with at most 1.39 times the time and 1.50 times the p99.
**`SLOW_LINK` failed its limit of 1.3 with 1.35 times the p99** (seed 1799618679815). Its first attempt failed after 1.8 s, so the later verdict on slow links is the likely cause. It was not run again.
