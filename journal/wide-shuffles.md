# Remove the work that only a wide shuffle has

## Problem and evidence

On [400 workers](where-the-time-goes.md#the-second-run), five templates used three quarters of the drivers' CPU time, and the transport 23% of the cores. These are their CPU seconds in one close, for each unit of scale:

| Template | 4 workers | 24 workers | 400 workers, scale 25 | There: tasks, streams of the large exchanges and MB of a query |
|---|---|---|---|---|
| `network_activity` | 17.5 | 34.6 | 76 | 256, 14,200, 444 |
| `underpriced_accounts` | 11.6 | 17.6 | 25 | 778, 23,200, 1,520 |
| `depot_transfer_times` | 13.6 | 19.8 | 23 | 335, 21,300, 2,080 |
| `top_consignees` | 8.8 | 13.4 | 22 | 225, 8,900, 711 |
| `missing_delivery_scans` | 12.0 | 12.9 | 18 | 820, 14,900, 858 |
| Five wide and medium templates without a large shuffle | 42.8 | 47.7 | 34 | |

The first two columns are single closes of 82c6c4a8 on one contended machine. Their cores were slower, as the last row shows. **Four workers hardly shuffle at all**: with three replicas, most queries run on one or two of them.

## Method

Six one-core workers with TLS each advertised their own loopback address, so they compressed and paced their pages. A test build divided each receiver's partition further, into 120 channels in all, and read its
options from a file. At scale 1, a task then has about the rows and the receivers of one on 400 workers at scale 25. `network_activity` cost 450 ns for each row there, and 500 on 400 workers.

The machine was shared, so the variants alternated in one cluster, 18 queries each. Cells are the CPU milliseconds of the workers for one query, without their compilers. Answers were identical.

## Options

[Replacing Zstandard](page-compression.md#on-400-workers-zstandard-lost) came first, and all figures here follow it. With 120 receivers, a batch has 17 rows for each, and a page 300 to 550.

| Buffers | `network_activity` | `depot_transfer_times` | `top_consignees` | `underpriced_accounts` | `missing_delivery_scans` |
|---|---|---|---|---|---|
| One for each receiver, 2 MiB in all | 666 | 837 | 544 | 893 | 578 |
| 4 MiB | 597 | 786 | 528 | 880 | 597 |
| 16 MiB | 755 | 761 | 563 | 876 | 573 |
| For comparison, only 6 receivers | 448 | 631 | 457 | 674 | 447 |

Larger pages help the receiver, but the sender then allocates more and misses the cache. `ShuffleBuffer` collects whole batches instead, and divides them together. It keeps one buffer for each combination of NULL columns,
so that the value sets of `DISTINCT` aggregates no longer share pages. This was another cluster:

| Buffers | `network_activity` | `depot_transfer_times` | `top_consignees` | `underpriced_accounts` | `missing_delivery_scans` |
|---|---|---|---|---|---|
| One for each receiver | 861 | 1,136 | 622 | 872 | 571 |
| Shared, 500 rows for each receiver | 630 | 1,077 | 592 | 874 | 550 |
| **Shared, 1,000** | **642** | **1,082** | **571** | **876** | **594** |
| Shared, 1,800 | 675 | 1,029 | 596 | 904 | 586 |
| 24 receivers, one for each | 656 | 892 | 559 | 788 | 471 |
| 24 receivers, shared | 562 | 933 | 509 | 758 | 508 |
| 6 receivers, one for each | 508 | 830 | 494 | 647 | 441 |

Most of its gain comes from the uniform pages. Narrow rows gain nothing, which agrees with [an earlier attempt](page-encoding.md).

### Packets

In a fit to 18 closes of the second run, the transport's CPU time follows the packets: **0.18 ms for each, and almost nothing for each byte**. 26 GB in 4.4 million packets cost 926 s, and in the first run, 59 GB in 5.1 million cost 967 s. Those machines
have packets of up to 60,000 bytes and tunnels, so a real network has cheaper ones. By an estimate, pages and their TCP acknowledgements were only half of the 16.7 million packets at scale 25. 08125fa2 made four changes, none timed alone:

| Change | Estimated packets saved at scale 25 (million) |
|---|---|
| The send window's probe shares the write of its message | 0.6 to 3.5 |
| A message has at least 100 KiB, so that more streams need only one | 1 |
| Grants on 50 or more workers send their peers a keep-alive every 9.6 s instead of 4.8 | 1 |
| TLS encrypts 128 KiB for each system call, in shared buffers. A peer no longer takes 200 KiB. | Few |

### Compilers

In the third close on 24 pinned workers, the compilers took 33 to 42 CPU seconds, against 5 to 7 on four. That is the largest single difference. They compile hundreds of methods that run once for each task, of which none stands out.
Three clusters gave each of six workers each option once. Cells are one worker's mean CPU seconds, as the rest + C2:

| C2 compiles a method after | First close | Third | Fourth |
|---|---|---|---|
| 5,000 calls, the default | 6.1 + 5.8 | 3.5 + 1.4 | 3.3 + 0.9 |
| 15,000 | 6.5 + 5.2 | 3.7 + 1.0 | 3.3 + 0.7 |
| 40,000 | 7.5 + 3.6 | 3.9 + 0.6 | 3.6 + 0.4 |

A gain of 3 to 6% in the first closes does not justify slower short queries afterwards.

## Decision

`ShuffleBuffer` from 20 receivers on (79e66444), and the four changes to packets. The compilers keep their thresholds.

`telecom_close.py` then ran once, with 4 such workers and 120 channels, beside a cluster of 5bc9a264. All answers were equal. Its four templates with large shuffles took 4, 13, 16 and 35% less CPU time, and sent 3 to 20% more
bytes. That includes other changes to the engine in between.

## On 400 workers

[The third run](where-the-time-goes.md#the-third-run) had slower machines: the five templates without a large shuffle took 1.41 times as long. The last column divides by that. These are single warm closes at scale 25, and other changes lie between them too.

| CPU seconds | Second run | Third run | At the second run's speed |
|---|---|---|---|
| `network_activity` | 1,912 | 1,241 | 880 |
| `top_consignees` | 548 | 499 | 354 |
| `underpriced_accounts` | 631 | 642 | 455 |
| `depot_transfer_times` | 579 | 686 | 487 |
| `missing_delivery_scans` | 447 | 534 | 379 |
| All drivers | 5,464 | 5,461 | 3,870 |
| Transport | 3,032 | 3,720 | 2,640 |
| GB, and millions of packets | 161, 16.7 | 200, 17.6 | |

**The packets did not fall.** That close had 145 failed attempts, wider scans and more bytes. Its workers sent 5.2 million messages with pages, 2.7 million probes and their replies, and only 0.2 million keep-alives.

At scale 4, `network_activity` has 14 receivers, and its bytes at first doubled. Most of its pages mixed the value sets, and each task's first page of text was not compressed. Since 003cf313, a batch with a NULL column uses the
shared buffer for any number of receivers. That took the template from 10.8 to 5.8 GB, against 5.2 with Zstandard.

## On 24 workers

611f4505 ran at scale 1 with seed 28477, as in [the earlier comparison](hot-keys.md#one-data-set-for-each-cluster). The four configurations alternated three times on 32 idle cores, and all 216,000 answers were right.

| | 4 workers | 24 workers | 24, hot share 0.02 | 24, hot share 0.12 |
|---|---|---|---|---|
| First close (s) | 12.4 / 9.5 / 8.7 | 27.8 / 23.0 / 21.7 | 24.1 / 21.4 / 21.4 | 25.5 / 20.3 / 23.8 |
| **Third close** | 7.7 / 8.0 / 7.0 | 11.4 / 10.8 / 10.3 | 11.9 / 9.7 / 10.7 | 11.8 / 10.3 / 10.7 |
| Its p99 | 4.8 / 5.0 / 4.3 | 8.4 / 8.5 / 7.3 | 8.5 / 7.2 / 7.7 | 8.6 / 7.2 / 7.7 |
| Its CPU seconds, as medians: drivers | 137 | 180 | 172 | 182 |
| Compilers | 4 | 32 | 31 | 32 |
| I/O threads | 5 | 18 | 18 | 17 |
| Collector and other threads | 11 | 16 | 14 | 14 |

Hot keys cost nothing at these shares. **24 workers have 71% of the speed of 4, against the target of 85%**, which is no better than before. They are on one host, so they compress nothing.
Their 246 CPU seconds alone are 10.3 s on 24 cores. Even without any compilation they would reach only about 80%.

## Not built

| Idea | Estimate |
|---|---|
| One stream for each host | A server has one worker. With eight, a stage's 82 receivers are still on 40 hosts. |
| Differences of ascending ids, and exact bit widths | A fifth of `depot_transfer_times`' bytes, which is under 1% of the cores |
| Delaying keep-alives until a page goes to the same peer | As much as halving them, but a late keep-alive provokes more answers for finished grants |
| Larger parts of hot keys in small tables | 25 s of 2,700 at scale 4 |

## Wrong guesses

- *Bytes are what the transport costs.* That came from a test with bulk data, in which every packet is full.
- *Four small changes would remove a fifth of the packets.* The third run sent as many. Fewer streams, or fewer probes, are what is left.
- *Small pages are the problem, so larger buffers solve it.* Allocating 8 MiB for a task of 40 ms costs what the larger pages save.
