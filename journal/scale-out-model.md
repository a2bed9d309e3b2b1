# Predict the close on 400 and 1,000 servers

## Problem

The largest clusters that ran had 400 workers of one core each. The goal is that a core of 400 or 1,000 servers with 32 cores does 80% of what it does in a cluster of four. An earlier model predicted 98% and 78%
once hot keys were spread, but its CPU times came from four workers, which [hardly shuffle](wide-shuffles.md).

## The model

[`model_close.py`](../benchmark/model/model_close.py) replays a trace through the teams' queues and thread limits, and through workers of different speeds. It chooses replicas and consumers by backlog, in a simplified way.

```sh
benchmark/model/model_close.py --trace workload/trace.jsonl --machines server --workers 400 --cores 32 --scale 800
```

[`stages.csv`](../benchmark/model/stages.csv) has each template's CPU time and bytes from the last close at scale 25 of [the third run](where-the-time-goes.md#the-third-run), less 1.75 ms for each task. Their division among the
stages is rounded from the reports. Five templates without a large shuffle cost 43 CPU seconds for each unit of scale both there and on four pinned workers, so those cores are taken to be equally fast.

The cost of a packet, the collector's share and the lost cores were fitted to the first two rows below, which therefore prove little. The third is an independent check.

| Cluster | Measured (s) | Modelled (s) |
|---|---|---|
| 400 one-core workers, scale 4 | 11.2 / 11.0 / 9.3 | 9.5 / 9.6 / 9.9 |
| The same, scale 25 | 40.8 / 38.3 / 36.8 | 34.9 / 34.6 / 35.4 |
| 24 pinned workers, scale 1 | 11.4 / 10.8 / 10.3 | 14.4 / 14.4 / 14.4 |

The model is a third too slow on 24 workers, which use neither TLS nor compression, and whose hash tables are smaller.

## Result

A server is assumed to have 100 Gbit/s, 0.03 ms for each packet and 1.5 ns for each byte. Each core has the rows of one at scale 25 on 400. Four pinned workers need 7.7 s on 24 cores, or 184 core-seconds for each unit of scale.

| Servers of 32 cores | Rows (billion) | Seconds | p99 | Cores busy | Efficiency | If no core were idle |
|---|---|---|---|---|---|---|
| 400 | 16 | 22.8 / 25.6 / 23.0 | 16 | 65 to 73% | **50%** | 69% |
| 1,000 | 40 | 28.0 / 27.7 / 29.1 | 18 | 57 to 60% | **41%** | 69% |

**The goal of 80% is missed**, also if the model is a third too slow here, which would give 67% and 55%. The earlier model gave release 0.5.0 30% and 14%.

The last column is the roofline of today's plans. Five templates must move nearly all of their rows, and cost about twice what they do on four workers. The goal needs a cheaper row in those shuffles, and no idle time.
The model does not say which queries cause the idle time.

## Wrong guesses

- *Skew was the main obstacle, so spreading would reach the goal.* It removed the hot shard, and left the price of shuffling at all.
- *A model that matches the total time has the right causes.* The earlier one matched 15 s at scale 4 with skew, where the machines' differences were the cause.
