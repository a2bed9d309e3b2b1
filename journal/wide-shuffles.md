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

## Not built

| Idea | Estimate |
|---|---|
| One stream for each host | A server has one worker. With eight, a stage's 82 receivers are still on 40 hosts. |
| Differences of ascending ids, and exact bit widths | A fifth of `depot_transfer_times`' bytes, which is under 1% of the cores |
| Delaying keep-alives until a page goes to the same peer | As much as halving them, but a late keep-alive provokes more answers for finished grants |
| Larger parts of hot keys in small tables | 25 s of 2,700 at scale 4 |

## Wrong guesses

- *Bytes are what the transport costs.* That came from a test with bulk data, in which every packet is full.
- *Small pages are the problem, so larger buffers solve it.* Allocating 8 MiB for a task of 40 ms costs what the larger pages save.
