# Find a host whose link has a low rate

## Problem and evidence

With `bin/test-faults --isolated congestion --faults SLOW_LINK`, one host's link falls to a fifth of its rate. The p99 was 1.44 to 3.15 times that without the fault, and the limit is 1.3. [New plans left that host](slow-machines.md#open),
but the running shuffles needed 6 s on its link, and nothing repeated them.

## Options

The earlier conclusion was that all senders' backlogs grow alike, so no delay names the host. The bytes do: the slow host carried 1.25 MB/s, while the others had just carried 6.25.

| Evidence | Result |
| --- | --- |
| The host's rate against its own earlier peak | Not built. Behind an oversubscribed switch, every host would report itself in every close, and a link that is slow from the start has no peak. |
| A low rate and a backlog | Not enough. Within seconds, the slow host's peers have both too, and so do all workers after the loss of a rack. |
| **Also late acknowledgements from three hosts, against the median of the hosts' peaks of 5 s** | Chosen. A peer's late acknowledgements all come from the slow host, and a lost rack sends none. The median travels in the heartbeats, so no message is added. |
| The rate of the worker's own pages instead of the host's counters | Not built. A host that receives a hot key sends slowly too, and is not slow. |
| A limit at the receiver on the bytes in flight | Not built again. The slow link carried its full rate throughout, so its queue is not the cause. |

A test cannot end this verdict, because it would have to saturate the link. The verdict therefore expires, after 10 s at first and 160 s at most.

## Results

All runs are on 8 cores that other work shared, with load averages of 60 to 110 on 32 cores. Each row includes those above it.

| Change | p99 with the fault (s) | Ratios to the p99 without it |
| --- | --- | --- |
| Before | 15.7, 7.6 | **3.15, 1.44** |
| [Reno](congestion-control.md) | 11.1, 7.9 | **1.89, 1.96** |
| The verdict, and [repeated attempts first](machine-loss.md#the-order-after-a-fault) | 5.5, 5.3, 5.5 | **1.44**, 1.07, **1.33** |
| Older tickets go first too | 5.5, 4.8, 4.7, 5.1, 4.7, 5.6, 4.3, 4.7, 4.8 | 1.13, 1.09, 1.05, 1.24, 1.15, **1.35**, 1.04, 1.25, 1.21 |
| All workers of the host ask for repetitions, not only those with a backlog of 0.5 s | 4.5, 4.7, 4.5, 4.5, 4.8, 4.6, 4.4, 4.8 | 1.08, 0.99, 0.93, 0.98, 1.14, 1.18, 1.15, 1.02 |

Before the last change, the slowest queries were those that had stayed on a worker with a short backlog, which still needed 2 s on that link.
The verdict was not measured without the new order. The first attempt failed 0.6 to 1.7 s after the fault, and about half of the running attempts were repeated. No close without a fault had a verdict here, but [on 400 virtual machines](faults-on-400-workers.md#verdicts-without-a-fault) many did.

## Open

- An attempt that has nothing left to send from the slow host is not repeated, even if it has much to receive there.
- A link with more than a third of the usual rate gets no verdict, and neither does a slow uplink of a whole rack.
- A host with a permanently slow link repeats the wide queries of one moment every 160 s.
