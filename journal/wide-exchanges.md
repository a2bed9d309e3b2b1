# Send fewer, larger messages, and choose replicas by backlog

## Problem and evidence

With data in proportion, month-end took 7 s on 25 workers and 18 s on 400, while a quarter of the CPU was idle.
These are the limits of a wide task on the machines of [large clusters](large-clusters.md), with TLS:

| Resource | Measured |
| --- | --- |
| One message, with both ends, their kernels and the tunnels | About 0.2 ms of CPU, as much as 20 KiB of rows |
| All-to-all TCP between 50 machines | About 290 MB/s for each machine, and 200 for the slowest |
| A direct shuffle between 400 workers | 160,000 streams, so at least 32 s of CPU before any row counts |

## Options

A test build switched each option on a running cluster, so neighboring figures share machines and JVMs. Each figure is one run, and runs of one
variant differ by 10 to 15%. On 80 one-core workers with 67 million rows:

| Variant | Giant queries per second | Scans per second |
| --- | --- | --- |
| Before | 10.8 | |
| Credit windows, and so messages, 8 times as large | 19.8 | |
| Fewer tasks for a stage whose output is shuffled | 16.9 | |
| Both | 23.4 | 483, 504 |
| Both, with exchanges in two steps | 15.1, 13.5 | |
| Both, with replicas chosen by each worker's run queue instead of its last tasks' delay | 29.6 | 603, 648 |
| The same, and plans avoid overloaded workers entirely | | 599, 590 |

On 400 workers with 333 million rows, where the JVMs were still getting faster:

| Variant | Month-end (s) |
| --- | --- |
| Direct exchanges up to 256 tasks, and at most 1 MiB in the network from each worker | 14.2, 16.3, and later 12.0, 11.7 |
| That limit at 0.5 MiB, at 3 MiB, and absent | 13.7, 13.0, 13.8 |
| Direct exchanges up to 64 tasks | 13.3 |
| A task on every worker | 15.6 |
| Fewer consumers | 16.6 |

## Decision

Windows have 256 KiB to 1 MiB, shuffled stages use fewer tasks, and each report of a worker carries its backlog. Exchanges are direct up to 256
tasks on at most 512 workers: that wins on 80 workers and is within the noise on 400. Two defects appeared on the way:

- **TLS ran AES in software for thousands of records**, because only C2 uses the processor's instructions. That was 25% of a coordinator's CPU. With lower compilation
  thresholds for the provider, a JVM's first 8,000 records of 16 KiB take 168 instead of 741 ms.
- **The revenue report had lost its partial aggregation** on 400 workers, and sent the largest customer's 5% of 92 million rows to one core. The planner now counts the hottest key's rows.

## Wrong guesses

- **A close without faults shows whether a worker's bytes in the network need a limit.** 24 concurrent direct shuffles between all 400 workers had lost 122,000 packets in 2 s and stalled for
  1 to 3 s. With fewer tasks, the close lost none, with or without the limit. a6106749 removed it. A power loss in the final run then
  caused [just such a burst](large-clusters.md#the-full-close-with-faults). Try the limit against that first, and a random delay before a wide retry.
- **A moving average of the backlog, or a count of the coordinator's own running tasks, would choose better replicas.** Neither made a difference in a simulation.
- **Avoiding a worker with a long queue would shorten the close.** It took 6.9 instead of 5.9 s.
