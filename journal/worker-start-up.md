# Start hundreds of worker JVMs on one machine

## Problem and evidence

A worker used 1.2 to 1.4 s of CPU before it had registered. For 400 workers on 16 cores that is an estimated 30 s, and
each then loads the engine's classes during its first queries.

## Options

`taskset` to 4 cores of a shared machine with a load average of about 60; one coordinator; one run each, so the figures
only rank the options. The workload loads month-end at scale 0.05 and replays 400 queries. Means per worker:

| Option | `cluster start` (s) | CPU at start (ms) | CPU after the workload (ms) | PSS after the workload (MiB) |
| --- | --- | --- | --- | --- |
| 31 workers, no cache | 15.3 | 1,198 | 4,810 | 131 |
| 32 workers, ahead-of-time cache from a training run | 27.3 | 888 | 3,910 | 114 |

## Decision

The cache saves about 0.9 s of CPU and 17 MiB per worker, and its training run takes about 14 s. They break even at about
16 workers per core, so `cluster start` at first trained from that density on; the threshold is now 8. The training run is a real two-worker cluster
that runs `training.sql`, which has its own schema. The cache is kept in the cluster directory.

Restricting C2 to the data path when workers outnumber cores comes from the earlier measurements of a minimal server
(100 against 485 ms of compilation per process), and was not measured again with the real worker.

## Wrong guess

Most of the gain was expected at start. Two thirds of it came during the first statements.
