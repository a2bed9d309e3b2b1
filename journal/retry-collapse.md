# Bound the work that verdicts discard

## Problem and evidence

A close on 400 workers [collapsed without a fault](where-the-time-goes.md#a-collapse-without-a-fault). Of that run's 2,344 failed attempts, 2,280 were ended by a verdict on a live worker. One verdict discarded about 100
shuffles, their retries saturated the links, and more hosts seemed silent. The 221 verdicts of packet loss failed no attempt.

Three rules were at fault. Each was reproduced in a unit test before its fix.

| Rule | Test | Now |
|---|---|---|
| An attempt waited for an eighth of its age, but at most 3 s | `SilenceDetectorTest`, `LinkTrackerTest` | It also waits for half of its age beyond 4 s, without a maximum. An attempt of 30 s waits for 13 s, or for the death verdict. |
| The delay after false alarms hid links from the cover | `HealthAggregatorTest`: two starved hosts got the verdict for a healthy host that both reported | The cover is chosen on all links, and only the verdict is delayed. A host's own delay needs links to up to six other hosts. |
| A verdict of 3 s counted as an outage, and exempted its worker for 120 s | `HealthAggregatorTest` | It takes 10 s or a death, and exempts for 20 s. |

## Options

| Option | Result |
|---|---|
| Remove the short timeout of a silent host | Not built. A real loss would cost up to 4.5 s again, and 2843fa60 had waves of retries without it. |
| Wait longer only while the worker's heartbeats arrive | Not built. A starved host's heartbeats are late too, and a partly connected one's are not. |
| Always wait for half of the age | Not built. The congestion scenario's attempts of 2 s would wait for 2 s instead of 0.3. |
| `DiscardBudget`: discard attempts in waves, with a cooldown in proportion to the discarded time | Chosen, because it holds for any cause of wrong verdicts. The first wave is free, so a real fault is survived as fast as before. |

`DiscardBudgetTest` asks to discard every attempt at random intervals of 0.2 to 25 s, and less than a third of the work is lost. Two earlier versions lost more there:

- A wave covered attempts that started within its first second. Retries start at once, so each could be discarded again 30 s later: 36%. A wave now covers later attempts only for 3 s.
- With a cooldown of three times the discarded time, the loss was up to 40%. The guess of 1 / (1 + 3) was wrong, because the next wave discards the work of the cooldown. The factor is now 4.

## The congestion scenario

It ran twice with seed 9141, on 8 cores that other work shared. No query failed, and no healthy worker was marked dead. Cells are the ratios of the time and of the p99, whose limits are 1.5, and the time to the first failed attempt.

| Fault | 769221c4 | 32cf35b0 |
|---|---|---|
| Power loss | 0.83, 0.84, 0.3 s | 1.12, 1.36, 0.5 s |
| Pause | 1.17, 1.09, 0.9 s | 1.26, 1.27, 0.8 s |
| Cut off | 1.05, 1.22, 0.8 s | 1.36, **1.83**, 0.8 s |
| Partly connected | **1.60, 2.38**, 5.0 s | 1.34, **1.60**, 0.7 s |

In the first run, the verdict on the cut-off host lapsed for a moment, which counted as a false alarm, and the partly connected host had too few links as their target to be exempt from the delay.
Since 32cf35b0, no delay applies to a worker that already has its verdict, and a host's links count in both directions. The two remaining misses are [as before](machine-loss.md#on-a-quiet-machine-with-compressed-pages).

## On 400 workers

The question was whether the close at scale 25 finishes four times in a row, and whether the silent losses of a machine and of a rack still fail no query. One machine cannot starve three of 50 hosts behind a real network.

[Both hold](where-the-time-goes.md#the-second-run): six closes had 0, 0, 37, 0, 0 and 34 failed attempts. **That does not prove the fix**, because these machines were quieter and the close sends half as much. Three hosts were therefore
throttled in turn to 40 Mbit/s with 10% packet loss, for 3 s in about every 8. Both builds started cold on the same data, with the same schedule, once each.

| | Before (b1f54b72) | After |
|---|---|---|
| Time to finish and p99 (s) | 93.3 and 73.7 | 79.6 and 62.8 |
| Failed attempts | 582 | 242 |
| Drivers' CPU time (s), against 6,121 in a cold close without throttling | 11,684 | 9,161 |
| GB sent, against 174 | 250 | 217 |
| Verdicts on broken links | 25 | 47 |

The old build did not collapse either, so the collapse itself was not reproduced. The rules' separate gains were not measured. The second close also had a layout change beside it.

## What the bound does not cover

With throttling for 6 s in every 10, the warm close of 769221c4 took 117 s instead of 34, without a failed query. Verdicts ended 971 attempts, and over 350 more ended because connections or a coordinator's heartbeats
timed out. Those losses are real, so no budget can refuse them. A host that stalls again and again now stays out of the plans for longer each time (`RepeatedOutages`), which only unit tests have run.
The leader also changed five times in that close, probably to managers that heard more of the throttled workers.

Nothing limits what all senders together send to one host. A sender treats a destination as congested only while its own host loses packets.
That bound was still not built. [Credit from each receiver](send-window.md#options) was no faster and dropped as many packets, a late peer already gets only one message from each sender, and the one starved
host that was examined was busy with probes, not pages. Results now pass the send window, which was not timed.

## Later findings

| Finding | Evidence | Change |
|---|---|---|
| A lost host caused a storm of probes | Its broken links counted as signs of a new fault for ten minutes, so each of 400 workers probed 320 peers a second: 5.5 million probes and answers in a close of 41 s. A host with 65% of its cores taken sent ten of them for each message with pages. | Such links no longer count, and all workers together probe one at most 100 times a second. |
| The death of a host counted as a false alarm | Its last live worker was no whole host any more. In the congestion scenario, a power loss after two earlier faults was detected after 2.9 s instead of 0.8, and its p99 was 1.98 times. | That worker keeps the host's verdict. |
| The verdict on a lost rack took most of a manager's time | With 16,400 links it needed 116 ms cold and 15 to 20 ms warm on a development machine, and ran every 50 ms under the lock. That fits the leader's steps of 190 ms, but the election was not reproduced. | `LinkGraph` needs 3 to 4 ms, and 12 instead of 60 ms for 1,000 workers. |
| A report was lost on a connection that only one end had closed | Queries waited up to 60 s after a partition. | The coordinator asks its last workers. On 400 workers the minute was gone, but lost stream messages still cost up to 24 s, so a returning worker now probes all of its connections. That has not run there. |
| An attempt awaited the last pages of a worker that had reported and then died | One query took 17 s longer in the loss of a rack. | A broken link to a dead worker fails it. Only a unit test has run that. |
| `DiscardBudget` had no longest cooldown | From reading: a query of an hour that a degraded worker delayed would have switched off the fast reaction to real faults for four hours. | Two minutes at most. The simulator now discards attempts through it. |
| A write waited too long for a stalled disk | It waited for a quarter of an attempt's time, not counting the 10 s of detection as waiting. | They count. The attempt now fails 1.7 to 3 s after the verdict. |
