# Give a small insert few writers

## Problem and evidence

An insert of 1,000 rows into 400 shards on 400 workers must take less than 100 ms. 0.3.0 took 91 to 101 ms. Each shard's writer had
to be one of its replicas, so the statement started fragments on 162 workers, each for about six rows.

## Options

100 workers on one 8-core VM, medians of 100 inserts:

| Writers | First hundred, ms | Third hundred, ms | Worker CPU per insert, ms |
| --- | --- | --- | --- |
| A replica of each shard, two runs | 212, 203 | 101, 98 | 96 |
| One for each range of shards, 20 in all, one run | 136 | 78 | 62 |

On 400 workers with TLS, two runs with the new writers had medians of 87 and 81 ms, and 90th percentiles of 110 and 92 ms.

## Decision

A small insert uses one writer for each range of shards. A writer need not be a replica: it pushes the segment to all three.
The pushes and their syncs remain, since each of about 370 shards needs its own durable copies.

## Wrong guesses

Not all of the time is in the cluster. In a cold run on 400 workers, 51 of 132 ms passed on the coordinator before the ticket.
