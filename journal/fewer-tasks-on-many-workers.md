# Plan fewer tasks on hundreds of workers

## Problem and evidence

A warm close of 80 million rows sent 538,000 reports and 2.7 million stream messages on 1,000 workers. A task cost about 1.5 ms of driver time before its first row: `trial_balance` needed 0.40 s in 182 tasks on 400 workers, and
0.76 s in 450 tasks on 1,000. Its three messages cost about as much again. Three rules added tasks that gained nothing:

- Above 512 workers, every gather from over 64 tasks had 31 forwarders, to save connections that are [now open anyway](connections-in-advance.md). A scan of 100 shards used 126 workers.
- A gather from over 256 tasks had them at any size, although the coordinator starts those tasks no faster than one consumer reads their streams.
- On idle workers, a scan had one task for each shard, even if that took under 1 ms. The first queries of a burst are all planned for idle workers.

## Options

The production planner planned the 1,800 medium, wide and giant queries of the close with `FullClose`'s catalog at scale 4. Busy workers had delays of 150 to 450 ms. Cells are thousands of start messages / tasks / streams, and each row includes those above it.

| Rule | 1,000 idle workers | 1,000 busy workers | 400 idle workers |
|---|---|---|---|
| Before | 717 / 990 / 4,509 | 429 / 585 / 2,033 | 264 / 352 / 2,159 |
| The rules of 400 workers apply up to 1,024 | 675 / 823 / 2,905 | 393 / 533 / 1,880 | The same |
| Idle workers combine three tasks if that saves more of the coordinator's time than it adds | 385 / 526 / 2,561 | The same | 152 / 217 / 2,003 |
| **Gathers are direct up to 512 tasks, and the optimizer's costs are as before** | 375 / 510 / 2,749 | 380 / 505 / 1,930 | The same |

Plans for 24 workers and for 400 busy ones do not change.

| Rejected | Result |
|---|---|
| The optimizer also takes gathers from 1,000 tasks for direct | It gathered both sides of `missing_delivery_scans`' join in one task of 500 ms. |
| A busy stage counts direct streams from over 256 producers | 9% fewer streams, or about 0.06 s for each worker, but `depot_transfer_times`' longest task grew from 70 to 250 ms. The giants are the close's tail. |
| A stage may have 25 short streams for each worker, instead of 10,000 in all | 4.4 million streams on idle workers, of which 25,000 for each `network_activity` |

## What remains

On 1,000 workers, a warm close then had 503,000 reports instead of 538,000, and the same 2.67 million stream messages, in one run each. That is less than the table suggests. Probably the shorter backlogs gave shuffles more consumers.

With three replicas, a scan needs a third of the workers that hold its table. Each worker therefore runs about 500 tasks in the close at any cluster size, and only their rows shrink.

On 1,000 workers, the kernel, the tunnels and the I/O threads needed about 1.4 s on each for 4,300 messages, and two fifths of the packets were TCP acknowledgements. A pair of workers exchanges too few messages to share a packet.
Two attempts at cheaper messages ran on 96 workers in one JVM with TLS, alternately, with 600 queries and checked answers. Neither was kept.

| Variant | Workers' CPU seconds | Probes and replies |
|---|---|---|
| Unchanged | 14.5, 11.8, 12.5, 15.7 | 5,300 to 6,600 |
| A short stream's only message wakes its consumer only when 16 pages wait | 12.6, 12.4, 15.0, 12.9 | |
| The send window probes each third of its size instead of each eighth | 12.5, 12.4, 15.7, 14.8 | 4,400 to 5,700 |

A worker's profile has no large fixed item: creating a task's operators is 4%, its report 3%, its start message 3% and decoding its plan 2%. Keep-alives and credit were 0.2% of the messages.

## A wrong guess

*Writers can be combined like scans.* The first version gave 34 shards 12 writers on idle workers, although their estimate omits the waits for disks and replicas. `WideExchangeTest` noticed.
