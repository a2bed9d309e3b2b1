# Where the time goes in the full close on 400 workers

## Question

One machine shows neither a real network nor the skew of 400 shards. Does scheduling by work, with the send window, shorten the
close on 400 one-core workers against 0.5.0? How far is it from the limit of those machines, and do they compute, send or wait?

**A warm close takes three to five times the limit, and the machines mostly wait.** They are idle for over 40% of it, and moving shuffled rows costs more CPU time
than all drivers. Six templates send 98% of the bytes. Most workers wait for the few workers that have a hot shard or a slow machine.
That was the first run. [The second](#the-second-run) followed the changes that it led to, and then [the third](#the-third-run). [The first close at full size](first-close-at-full-size.md) has the current table.

## Method

`full_close.py` ran with seed 77031, 3,000 clients and TLS, on 50 virtual machines of 8 cores with 8 workers each (`--cores 1`, not pinned). 50 coordinators shared
10 more, and the five managers and the client had their own. "Main" is 2843fa60 with the [measurements](../docs/operations/profiling.md) of 1a1f4a8e, logging at level DEBUG. All 6,000 answers of each
close at scale 4 were compared with DuckDB's, and every fifth at scale 25. None was wrong. [`where-the-time-goes/`](where-the-time-goes/) has the full reports of the table's two closes.

At scale 4 both releases ran side by side and took turns, with 1.7 GiB of heap per worker. At scale 25 they had 2.5 GiB and ran one after the other.

**The machines are noisy.** The hypervisor took 7 to 15% of all cores during a close, and 40 to 65% of single machines for seconds. The same sort took 1.1 s on the fastest, 1.5 s on the median and 2.8 s on the slowest.
Traffic passes through tunnels that use the same cores. With 16 peers each, plain TCP carried 362 MB/s into the mean machine (144 to 522) for 2.1 cores, which is 5.8 CPU seconds per GB. One connection carried 130 MB/s.

## The table

Both columns are main's third close. Times are seconds.

| | Scale 4, 80 million rows | Scale 25, 500 million rows |
|---|---|---|
| **Time to finish** | **16.9** | **57.9** |
| **Limit**, the greater of the next two | **3.4** | **18.4** |
| Links: bytes sent, at 50 × 362 MB/s | 62 GB: 3.4 | 332 GB: 18.3 |
| Cores: the warmest drivers' time, and 7.1 s per GB for TCP, tunnels and TLS, on the cores not taken | (791 + 438) / 360 = 3.4 | (4,259 + 2,357) / 360 = 18.4 |
| Time over the limit | 5.0 | 3.1 |
| The limit if plans sent nothing | 2.2 | 11.8 |
| **Phases: 50% / 90% / last** | | |
| Machines finish loading | 40 / 42 / 46 | 97 / 109 / 160 |
| Machines have done half of their work in the close | 5.5 / 5.9 / 5.9 | 18.8 / 20.4 / 23.0 |
| Machines have done 98% of it | 15.1 / 15.5 / 16.4 | 55.4 / 55.8 / 56.1 |
| Narrow queries end | 4.1 / 9.5 / 16.9 | 9.1 / 25.6 / 56.2 |
| Medium queries end | 5.5 / 10.1 / 15.3 | 12.3 / 28.0 / 54.7 |
| Wide queries end | 6.5 / 11.5 / 15.6 | 17.5 / 43.4 / 55.5 |
| Giant queries end | 14.7 / 15.7 / 16.8 | 48.1 / 56.2 / 57.9 |
| Long tail of machines, and of queries | 0.9 and 6.8 | 0.3 and 29.1 |
| **Requests: p50 / p99** | | |
| Narrow | 1.4 / 8.2 | 3.9 / 27.9 |
| Medium | 3.4 / 9.2 | 8.4 / 31.0 |
| Wide | 4.2 / 13.9 | 12.7 / 46.6 |
| Giant | 10.4 / 15.6 | 39.3 / 55.0 |
| All: planning, within the clocks' error of 0.05 | 0.05 / 0.65 | 0 / 0.02 |
| All: admission wait | 1.26 / 7.67 | 3.06 / 24.9 |
| All: start messages and reports | 0.01 / 0.48 | 0.01 / 0.15 |
| All: run on the slowest worker | 0.11 / 7.99 | 0.10 / 34.9 |
| All: result | 0.02 / 0.26 | 0.05 / 0.06 |
| **The 400 cores, until 90% of machines finish** | 6,230 s | 22,355 s |
| Computing: drivers | 15% | 19% |
| Computing: JIT compilers | 9% | 1% |
| Computing: garbage collection | 3% | 3% |
| Sending: I/O threads, with decryption | 3% | 4% |
| Sending, mostly: the workers' system calls | 5% | 6% |
| Sending: tunnels and kernel threads | 11% | 14% |
| Other threads and processes | 2% | 2% |
| Disk: I/O wait, and GB written | 0.1%, 0.4 | 0.1%, 25 |
| Taken by the hypervisor | 12% | 10% |
| Idle | 41% | 42% |
| **The 400 workers in that time** | | |
| A driver is runnable | 37% | 35% |
| Waiting for the send window | 12% | 18% |
| Waiting for a consumer's credit | 14% | 20% |
| Waiting for input from another worker | 35% | 27% |
| Throttled for memory | 0.2% | 0.1% |
| No task granted | 2% | 0.1% |
| Retransmitted packets | 1.6% | 1.2% |
| CPU seconds of all coordinators, all managers, the busiest manager | 86, 19, 7 | 137, 45, 12 |
| **Why the last were last** | Waiting for others: for machines that were slow or starved, and for giant queries' few consumers | More work: a replica of the hot shard was runnable for 57.1 of the 57.9 s |

The machines finish together because every giant query uses all of them. The tail is in the queries: after 90% have ended, the median machine is mostly under 40% busy.
The load at scale 25 began while the JVMs of both releases were warming up. Alone, f766f2dd took 56 / 63 / 68 s.

A sampling profiler on 50 workers, in the eighth close at scale 4 and the third at scale 25, divided their CPU time further:

| % | Operators | Scans | Spill | Page encoding and decoding | Other exchange work | TLS | Sockets and other transport | Task start | JIT | GC | Other |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Scale 4 | 30 | 5 | 0 | 4 | 2 | 5 | 18 | 6 | 13 | 9 | 8 |
| Scale 25 | 36 | 4 | 6 | 5 | 2 | 5 | 18 | 3 | 4 | 10 | 6 |

## Every close

The cluster was held for 46 minutes, or 368 core-hours. Cells are the time to finish / p99 / repeated attempts, in the order of the runs. No query failed unless a cell says so.

| Workload | Main | 0.5.0 |
|---|---|---|
| Scale 4, cold | 31.8 / 27.2 / 129 | 36.8 / 33.0 / 11 |
| Second | 26.6 / 16.1 / 15 | 26.1 / 16.1 / 126 |
| Third | 16.9 / 12.8 / 18 | 19.6 / 15.3 / 146 |
| Fourth | 20.3 / 13.2 / 0 | 24.4 / 15.1 / 125 |
| Three later closes | 15.6 / 9.7 / 0, 17.6 / 11.3 / 0, 11.7 / 7.9 / 0 | |
| Before each of those, one without the send window | 23.4 / 17.5 / 220, 11.6 / 8.2 / 42, 18.8 / 11.5 / 103 | |
| 6,000 clients, half of the answers compared | 36.7 / 26.4 / 96 | 58.1 / 44.5 / 1,108, with 4 false deaths and 3 elections |
| A worker machine loses power after 3 to 4 s | 16.4 / 11.6 / 342, with no false death | |
| Scale 25, cold | 89.8 / 71.8 / 91 | **Stopped after 252 s**: 71 queries had failed, 265 had timed out after 200 s, and 46 still ran. 183 false deaths, 22 elections. |
| Second | 111.7 / 76.7 / 270 | |
| Third | 57.9 / 43.3 / 0 | |

**The target of half of 0.5.0's time at scale 4 is missed**: main needs 83 to 102% of it. At scale 25 the target of 1.3 times the limit is missed too.
The power loss took 1.4 times the close before it, which is within the spread of closes without a fault. Its peers got TCP resets at once, so a silent loss was not tested.

## What stands in the way

1. **Shuffled bytes.** They set both limits. At scale 25 their transport costs about 5,000 CPU seconds, or 15 ns for each byte, against 4,259 for all drivers. Encoding
   pages costs 275, so compression would pay on these machines. The same six templates use 72% of the tasks' CPU time there.

   | Template | GB at scale 4 (sixth close) / 25 | Tasks' CPU (s) at 25 | Observation |
   |---|---|---|---|
   | `network_activity` | 17.6 / 95 | 1,116 | The partial step of four `count(DISTINCT)` emits 53 million rows for 45 million scanned. |
   | `missing_delivery_scans` | 9.1 / 62 | 688 | Both sides of the anti join move, and it spills 1.3 to 2.2 GB per query. |
   | `underpriced_accounts` | 9.5 / 62 | 570 | Both fact tables move. |
   | `depot_transfer_times` | 13.1 / 55 | 578 | At scale 4, 14 of 24 plans forward their rows, which doubles the bytes. |
   | `top_consignees` | 6.7 / 42 | 349 | The partial aggregation keeps 85 to 90% of its rows. |
   | `audit_export` | 4.2 / 18 | 130 | Every scan task sends its own top 25,000 rows. |
   | The other 26 | 1.5 / 6 | 1,332 | |

2. **The hot shard.** At scale 25 its replicas' drivers need 38, 29 and 25 s against a mean of 10.6, and the first is the critical path. At scale 4 they need 5.7, 5.2 and 4.3 s against 2.4, and are not.
3. **Every wide query waits for its slowest machine.** At scale 4, the largest scan task of a wide template needs 10 to 50 ms, but its stage takes 1 to 4 s. Workers of the slowest machine and of those starved at the moment
   head the list of last scans. Replicas are chosen when a ticket is planned, seconds before it runs, and nothing moves a task later.
4. **Those waiting queries fill the teams' limits.** About 2,000 tickets queue while 100 to 200 workers have nothing to run. The typical narrow query waits 1.1 s (2.8 s at scale 25) to run for 30 ms.
5. **Verdicts on workers that are only overloaded.** The second close at scale 25 had no fault, but 37 verdicts. It sent 627 GB instead of 332, and one of the last queries needed 6 attempts. Three machines with half of their cores taken
   kept receiving about 100 MB/s while their sending fell to a few MB/s for seconds. A verdict aborts every shuffle, however old. The burst of retries then brought verdicts on single workers of machines that lost no CPU time.
6. **Giant queries end on few consumers.** They are planned for a busy cluster and finish on an idle one. At scale 4, the last giant of the sixth close joined in 5 tasks, the largest with 1.1 s of CPU time, and spilled 207 MB.
   A `top_consignees` that was planned in that tail took 0.36 s, against a median of 4.6 s. `CollectionThrottle` paused some such workers for up to 1.2 s.
7. **Compilers.** 400 JVMs need 2,789 s in the cold close at scale 4, and 762, 536, 444 and, in the tenth, 132 s. Cold drivers also need twice the time.

Planning, start messages, results, disks and the control nodes do not matter yet.

## A collapse without a fault

f766f2dd then ran at scale 25 on the same machines, after a new load. Among other changes, it blames a silent host sooner, and shrinks the send window only while the host loses packets.

| Close | Time to finish | p99 | GB sent | Repeated attempts |
|---|---|---|---|---|
| Cold | 79.8 | 59.8 | 495 | 125 |
| Second | 94.1 | 77.9 | 709 | 301 |
| Third | **Stopped after 220 s**: 77 queries had timed out after 200 s, and 27 still ran | | | over 1,900 |

The managers heard every worker throughout, and no answer of the first two closes was wrong. With three closes each on noisy machines, it is not proven that 2843fa60 is safe from this.

- **18 of 55 verdicts on whole hosts were on starved machines.** With 24 to 62% of its cores taken, such a machine typically received 130 MB/s and sent only 3 to 14, again and again for minutes.
  Each sender's window is small, but nothing limits what 392 senders together send to one host.
- **The other 37 were on machines that had been sending 65 to 260 MB/s.** 2843fa60 had three verdicts on whole hosts in its first two closes at this scale, all on starved machines. Probably a starved machine's workers report their peers, and the
  delay after false alarms hides the links that would have blamed the reporters. That is from reading `HealthAggregator`.
- **A verdict costs too much.** An attempt waits for an eighth of its age, but at most 3 s. One verdict thus discards about 100 shuffles that have run for up to 30 s, and their restart saturates the links again.
- **Long false alarms cause no backoff.** A verdict that lasts 3 s counts as a real outage, so it does not delay the next.

## Other hard cases

- **Congestion by a neighbor.** While 0.5.0's 6,000 clients flooded the links, main's idle cluster on the same machines held two elections and marked two healthy workers dead.
- **A cold start.** With 900 JVMs starting on the same machines, main's managers elected three leaders, and all workers were live after 39 s. Later starts took under 20 s.
- **Loading onto a slow machine.** Twelve transfers of segments to the slowest machine timed out in the first seconds of the loads. No `COPY` failed.
- **Compaction is the tail of a load.** Six jobs needed 12 s after the last `COPY` at scale 4, and 31 jobs 50 s at scale 25.

## Wrong guesses

- **The send window costs 20% between hosts.** Its three closes took a median of 15.6 s, and those without it 18.8 s. Each of the latter repeated attempts and sent 66 to 100 GB instead of 60. The spread is larger than the difference.
- **Skew is the largest cause at scale 4**, as a model had it. The machines' differences and the bytes weigh more there. The model holds at scale 25.
- **Fewer tasks and streams would halve the close.** Main needs 30% less driver time and half the packets of 0.5.0, which mostly leaves more cores idle.

## The second run

The close ran again after hot keys were spread automatically, pages were compressed, plans shuffled less, and [the collapse was fixed](retry-collapse.md). The method is the same, with seed 58417, other machines
and no result cache. Scale 25 ran 769221c4 and then 32cf35b0's change on top of it. Scale 4 ran 7d466b45 in ten racks, in turns with 0.5.0. Half of the answers at scale 4 and a fifth at scale 25 were compared, and none was wrong. No query failed.

**Scale 25 now takes 34 s instead of 58, which is 1.9 times its limit, and the cores set that limit. Scale 4 has hardly changed, and still mostly waits.**

These machines were quieter: the hypervisor took 3 to 7% of the cores, against 7 to 15%. Some of the gain is theirs. The sort took 0.7, 1.4 and 2.1 s on the fastest, the median and a slow one.
TCP carried 325 MB/s into the mean machine, for 6.5 CPU seconds per GB. The cluster was held for 35 minutes, or 262 core-hours.

| | Scale 4, fourth close | First run | Scale 25, warm and fully spread | First run |
|---|---|---|---|---|
| **Time to finish** | **14.0** | 16.9 | **33.8** | 57.9 |
| **Limit**, the greater of the next two | **3.7** | 3.4 | **17.5** | 18.4 |
| Links: bytes sent, at 50 × 325 MB/s | 26 GB: 1.6 | 62 GB: 3.4 | 161 GB: 9.9 | 332 GB: 18.3 |
| Cores: the warmest drivers' time, and 7.8 s per GB, on the cores not taken | (1,177 + 204) / 378 = 3.7 | 3.4 | (5,451 + 1,256) / 384 = 17.5 | 18.4 |
| Time over the limit | 3.8 | 5.0 | 1.9 | 3.1 |
| The limit if plans sent nothing | 3.1 | 2.2 | 14.2 | 11.8 |
| **Phases: 50% / 90% / last** | | | | |
| Machines finish loading | 13 / 16 / 23 | 40 / 42 / 46 | 101 / 106 / 109 | 97 / 109 / 160 |
| Machines have done half of their work in the close | 7.4 / 7.6 / 7.9 | 5.5 / 5.9 / 5.9 | 14.7 / 15.4 / 15.7 | 18.8 / 20.4 / 23.0 |
| Machines have done 98% of it | 12.9 / 13.2 / 13.3 | 15.1 / 15.5 / 16.4 | 31.8 / 32.2 / 32.6 | 55.4 / 55.8 / 56.1 |
| Narrow queries end | 5.8 / 10.8 / 13.5 | 4.1 / 9.5 / 16.9 | 8.1 / 23.7 / 32.9 | 9.1 / 25.6 / 56.2 |
| Medium queries end | 8.6 / 11.7 / 13.5 | 5.5 / 10.1 / 15.3 | 13.0 / 26.4 / 32.9 | 12.3 / 28.0 / 54.7 |
| Wide queries end | 9.0 / 12.1 / 13.3 | 6.5 / 11.5 / 15.6 | 14.4 / 26.7 / 32.9 | 17.5 / 43.4 / 55.5 |
| Giant queries end | 12.4 / 13.3 / 14.0 | 14.7 / 15.7 / 16.8 | 28.1 / 32.9 / 33.8 | 48.1 / 56.2 / 57.9 |
| Long tail of machines, and of queries | 0.1 and 2.6 | 0.9 and 6.8 | 0.4 and 8.6 | 0.3 and 29.1 |
| **Requests: p50 / p99** | | | | |
| Narrow | 1.7 / 9.2 | 1.4 / 8.2 | 3.8 / 20.3 | 3.9 / 27.9 |
| Medium | 4.6 / 11.6 | 3.4 / 9.2 | 8.6 / 24.6 | 8.4 / 31.0 |
| Wide | 5.6 / 11.5 | 4.2 / 13.9 | 9.8 / 26.1 | 12.7 / 46.6 |
| Giant | 9.6 / 13.1 | 10.4 / 15.6 | 20.3 / 31.4 | 39.3 / 55.0 |
| All: planning | 0.04 / 0.63 | 0.05 / 0.65 | 0.03 / 0.34 | 0 / 0.02 |
| All: admission wait | 1.51 / 9.00 | 1.26 / 7.67 | 3.42 / 20.1 | 3.06 / 24.9 |
| All: start messages and reports | 0.01 / 0.17 | 0.01 / 0.48 | 0.01 / 0.14 | 0.01 / 0.15 |
| All: run on the slowest worker | 0.08 / 9.82 | 0.11 / 7.99 | 0.12 / 13.9 | 0.10 / 34.9 |
| All: result | 0 / 0.06 | 0.02 / 0.26 | 0 / 0.04 | 0.05 / 0.06 |
| **The 400 cores, until 90% of machines finish** | 5,309 s | 6,230 s | 12,871 s | 22,355 s |
| Computing: drivers | 23% | 15% | 42% | 19% |
| Computing: JIT compilers | 9% | 9% | 4% | 1% |
| Computing: garbage collection | 3% | 3% | 5% | 3% |
| Sending: I/O threads, with decryption | 3% | 3% | 4% | 4% |
| Sending, mostly: the workers' system calls | 4% | 5% | 6% | 6% |
| Sending: tunnels and kernel threads | 10% | 11% | 13% | 14% |
| Other threads and processes | 2% | 2% | 3% | 2% |
| Disk: I/O wait, and GB written | 0.1%, 0.1 | 0.1%, 0.4 | 0%, 2.7 | 0.1%, 25 |
| Taken by the hypervisor | 6% | 12% | 4% | 10% |
| Idle | 41% | 41% | 21% | 42% |
| **The 400 workers in that time** | | | | |
| A driver is runnable | 45% | 37% | 73% | 35% |
| Waiting for the send window | 0.2% | 12% | 1.5% | 18% |
| Waiting for a consumer's credit | 0.2% | 14% | 0.5% | 20% |
| Waiting for input from another worker | 54% | 35% | 25% | 27% |
| Throttled for memory | 0.1% | 0.2% | 0.2% | 0.1% |
| No task granted | 0.7% | 2% | 0.2% | 0.1% |
| Retransmitted packets | 0.3% | 1.6% | 0.6% | 1.2% |
| CPU seconds of all coordinators, all managers, the busiest manager | 130, 23, 7 | 86, 19, 7 | 205, 43, 10 | 137, 45, 12 |
| **Why the last were last** | A slower machine: one worker was runnable for 13.2 of the 14.0 s, with the mean's CPU time | Waiting for others | A slower worker was runnable for 31.6 s, and the largest team's giants ended last | More work |

Cells below are the time to finish / p99 / failed attempts.

| Workload | Main | 0.5.0 |
|---|---|---|
| Scale 4, cold | 27.5 / 23.7 / 12 | 32.0 / 26.6 / 32 |
| Second | 13.4 / 8.9 / 0 | 16.5 / 13.2 / 71 |
| Third | 16.1 / 13.5 / 10 | 16.6 / 14.4 / 48 |
| Fourth | 14.0 / 11.3 / 60 | 14.4 / 11.9 / 0 |
| One machine is cut off after 3 s | 15.3 / 12.4 / 223 | 20.2 / 13.6 / 226 |
| 17 s after that machine's return | **61.0** / 6.8 / 90 | |
| A rack of five machines is cut off after 3 s | 19.2 / 14.5 / 408 | |
| Scale 25, cold | 62.8 / 53.9 / 0 | |
| Three warm closes, with two tables still skewed | 41.8 / 34.2 / 0, 39.9 / 28.3 / 37, 33.5 / 27.5 / 0 | |
| The second and third after a restart, fully spread | 33.8 / 25.1 / 0, 38.1 / 30.4 / 34 | |

**The target of half of 0.5.0's time at scale 4 is missed again**: main needs 81 to 97% of it. So is the target of 1.3 times the limit at scale 25.

The lost machines stayed silent until the close ended, and no writer ran. Their verdicts came within a second, the last attempt failed 1.7 s later at most, and no healthy worker was marked dead. Against the median warm close, the machine cost 1.09 times the time and 1.10
times the p99, and the rack 1.37 and 1.29 times. Against the p99 of 6.8 s between them, they cost 1.8 and 2.1 times. Each is a single run.

### What stands in the way now

1. **One slow worker holds up the wide queries.** In each of the six closes at scale 25, one worker was runnable for 93 to 99% of the close, against a mean of 46 to 70%. Its drivers used only 1.2 to 1.6 times the mean's CPU time.
   It was the last scan of queries for 1,400 to 4,700 s in all, against 20 to 50 s for the mean worker. At scale 4, three workers of one machine left 280 to 350 of the others waiting for input for 3 s. Such a machine is
   only about 1.6 times slower than the median, so it gets no verdict. Nothing moves a running task, although each shard has two other replicas.
2. **The drivers' CPU time is the limit, and it has grown**: by 28% at scale 25, and to as much as 0.5.0's at scale 4. Five templates use three quarters of it. `network_activity` alone uses 1,912 s instead of 1,116.
   Its first stage takes 16.6 s instead of 7.8, to send 444 MB instead of 1,239. The 61 GB that this template saves are worth about 480 s, so on these machines it has lost CPU time.
3. **Waiting queries fill the teams' limits.** The typical narrow query still waits 1.4 s (3.3 s at scale 25) to run for 30 ms. At scale 25, the largest team ended after 33.5 s and the median one after about 13 s.
4. **Transport** still takes 23% of the cores at scale 25, although no worker waits for it. `depot_transfer_times` sends most, and as much as before: 50 GB.
5. **Compilers** need 3,095 s in the cold close at scale 4, and then 880, 625 and 476 s. A restart with loaded data costs 5,300 s in the first close at scale 25.
6. **Spreading follows a long load too slowly.** It began during the load, took 31 to 69 s and ended 8 s after it, but had counted only a part of the rows. Its rate limit of ten times that duration then kept shards of 18 and 20 times the
   mean for 8 to 12 minutes. At scale 4 the correction came after 100 s. The skewed closes were no slower than the spread ones, probably because the slow worker hid the hot shard. Since c118486c, a table that has doubled is corrected soon, which has not run on 400 workers.

### Other hard cases

- **A message that is lost on a stale connection costs up to a minute.** After a machine's return, its connections from before the partition failed 86 attempts at once. Four more waited 48 to 60 s for a keep-alive of its workers,
  probably because a report was lost. The rest of that close ended after about 9 s. Peers answer a keep-alive for a finished grant, but the coordinator sends none.
- **The rack's death verdicts cost the leader its term.** Its steps took up to 190 ms, and the election 2 s. The other managers' steps took at most 70 ms. The cause was not found.
- **Verdicts of packet loss** hit 7 to 23 workers in three of the six closes at scale 25, for seconds each. They fail no attempt, but in those closes 90 to 280 queued tickets returned a grant.

## The third run

### Questions

1. Beside writers, and with a history that the fault harness's checker passes, what does the loss of a machine or of a rack with its disks cost at the peak, and what does the repair cost?
   Does a machine's return still leave queries waiting for a minute? One machine has neither 400 workers' retries nor a real network's stale connections.
2. With replicas chosen late, cheaper compression and fewer packets, does scale 4 take half of 0.5.0's time, and scale 25 at most 1.3 times its limit? What does the query history cost?
3. How long does a restart of all workers take, a rack at a time, and does a statement fail?

[Faults on 400 workers](faults-on-400-workers.md) answers the first and the third.

**Scale 4 takes 52 to 67% of 0.5.0's time, and scale 25 1.8 to 2.2 times its limit. Both targets are missed.** The workers now mostly compute, but drivers get only a third of the cores.

The method is the same, with seed 31877, ten racks, the query history on and the result cache off. All answers at scale 4 and a fifth at scale 25 were compared. None was wrong, and no query failed.
These machines were noisy again: the hypervisor took 7 to 19% of the cores, and for a whole close up to 65% of one machine. The sort took 1.1, 1.8 and 3.1 s on the fastest, the median and the slowest, with all cores busy.
TCP carried 287 MB/s into the mean machine, for 7.7 CPU seconds per GB. The cluster was held for 47 minutes, or 401 core-hours.

### Every close

Times are seconds. Each build of main alternated with the same processes of 0.5.0, which were therefore warmer than 611f4505's. That build stops leveling from moving shards to a slow worker, learns slow machines, and sends fewer probes and bytes.

| Close | Time | p99 | p99 of narrow / medium / wide / giant | Longest admission wait | Repeated attempts | CPU of coordinators / managers |
|---|---|---|---|---|---|---|
| **Scale 4**, 92e2dac8, cold, beside writers | 34.5 | 32.4 | 27.8 / 33.3 / 33.3 / 33.9 | 26.5 | 12 | 409 / 81 |
| 0.5.0, the same | 50.9 | 42.5 | 38.5 / 42.2 / 43.4 / 48.7 | 38.7 | 177 | 397 / 83 |
| 92e2dac8, second | 20.0 | 16.8 | 14.0 / 17.9 / 18.5 / 18.9 | 13.6 | 14 | 222 / 31 |
| 0.5.0 | 30.6 | 17.9 | 13.0 / 15.2 / 20.7 / 24.6 | 13.1 | 195 | 178 / 32 |
| 92e2dac8, third, beside writers | 20.9 | 17.0 | 14.8 / 16.9 / 17.0 / 19.1 | 15.0 | 308 | 244 / 40 |
| 0.5.0, the same | 26.9 | 21.3 | 18.3 / 22.2 / 22.7 / 24.6 | 18.5 | 44 | 188 / 31 |
| 92e2dac8, fourth | 18.7 | 15.9 | 14.3 / 16.4 / 16.5 / 17.5 | 14.2 | 215 | 187 / 29 |
| 0.5.0 | 27.8 | 18.0 | 14.6 / 16.0 / 24.0 / 27.1 | 14.6 | 130 | 164 / 37 |
| 92e2dac8, fifth | 17.8 | 14.9 | 11.7 / 14.7 / 15.4 / 16.8 | 11.7 | 277 | 168 / 35 |
| 0.5.0 | 29.0 | 20.6 | 17.6 / 19.6 / 21.3 / 28.6 | 17.6 | 139 | 158 / 28 |
| 611f4505, cold, beside writers | 25.7 | 21.1 | 19.5 / 21.2 / 21.4 / 24.2 | 18.7 | 0 | 377 / 73 |
| 611f4505, second | 13.6 | 10.7 | 8.8 / 11.3 / 11.4 / 12.5 | 8.7 | 6 | 198 / 23 |
| **611f4505, third** | **11.2** | **8.0** | 6.9 / 7.8 / 8.4 / 9.7 | 6.8 | 0 | 161 / 23 |
| 0.5.0 | 17.9 | 10.9 | 8.0 / 9.2 / 11.8 / 17.2 | 8.9 | 73 | 118 / 20 |
| **611f4505, fourth** | **11.0** | **7.1** | 6.2 / 6.9 / 7.2 / 9.2 | 6.0 | 9 | 168 / 18 |
| 0.5.0 | 21.3 | 13.0 | 8.1 / 11.0 / 13.1 / 20.3 | 8.6 | 25 | 117 / 21 |
| **611f4505, fifth** | **9.3** | **6.3** | 5.5 / 6.2 / 6.5 / 8.4 | 5.4 | 0 | 145 / 16 |
| 0.5.0 | 13.8 | 9.9 | 7.2 / 8.7 / 10.4 / 11.7 | 7.2 | 16 | 108 / 17 |
| **Scale 25**, 611f4505, cold | 55.7 | 45.4 | 37.2 / 49.1 / 49.6 / 55.1 | 36.7 | 170 | 405 / 111 |
| Second | 45.0 | 32.1 | 25.9 / 31.1 / 33.6 / 40.7 | 26.3 | 117 | 278 / 67 |
| Third | 40.8 | 29.7 | 20.9 / 29.5 / 31.6 / 37.9 | 20.9 | 204 | 239 / 57 |
| Fourth | 38.3 | 25.1 | 22.2 / 24.9 / 25.6 / 34.5 | 23.0 | 187 | 241 / 53 |
| Fifth, with a profiler on 50 workers | 36.8 | 25.9 | 22.4 / 25.1 / 25.9 / 34.0 | 22.5 | 238 | 222 / 55 |

The machines became quieter between the two builds, as 0.5.0's times show, so only the ratios compare them. That of the time fell from 0.61–0.78 to 0.52–0.67, and that of the p99 from 0.72–0.94 to 0.55–0.74.

### The table

| | Scale 4, fifth close | Second run | Scale 25, fourth close | Second run |
|---|---|---|---|---|
| **Time to finish** | **9.3** | 14.0 | **38.3** | 33.8 |
| **Limit**, the greater of the next two | **3.5** | 3.7 | **20.2** | 17.5 |
| Links: bytes sent, at 50 × 287 MB/s | 28 GB: 2.0 | 26 GB: 1.6 | 205 GB: 14.3 | 161 GB: 9.9 |
| Cores: the warmest drivers' time, and 9.0 s per GB, on the cores not taken | (999 + 254) / 362 = 3.5 | 3.7 | (5,360 + 1,845) / 356 = 20.2 | 17.5 |
| Time over the limit | 2.7 | 3.8 | 1.9 | 1.9 |
| The limit if plans sent nothing | 2.8 | 3.1 | 15.1 | 14.2 |
| **Phases: 50% / 90% / last** | | | | |
| Machines finish loading | 26 / 28 / 34 | 13 / 16 / 23 | 105 / 111 / 124 | 101 / 106 / 109 |
| Machines have done half of their work in the close | 4.3 / 4.5 / 4.5 | 7.4 / 7.6 / 7.9 | 16.6 / 17.4 / 24.1 | 14.7 / 15.4 / 15.7 |
| Machines have done 98% of it | 8.6 / 8.7 / 9.0 | 12.9 / 13.2 / 13.3 | 35.7 / 36.0 / 37.4 | 31.8 / 32.2 / 32.6 |
| Narrow queries end | 3.5 / 6.8 / 9.0 | 5.8 / 10.8 / 13.5 | 11.6 / 25.1 / 35.0 | 8.1 / 23.7 / 32.9 |
| Medium queries end | 4.8 / 7.2 / 8.8 | 8.6 / 11.7 / 13.5 | 17.0 / 27.5 / 37.2 | 13.0 / 26.4 / 32.9 |
| Wide queries end | 4.8 / 7.4 / 9.0 | 9.0 / 12.1 / 13.3 | 17.0 / 29.0 / 37.2 | 14.4 / 26.7 / 32.9 |
| Giant queries end | 7.8 / 8.9 / 9.3 | 12.4 / 13.3 / 14.0 | 30.3 / 36.2 / 38.3 | 28.1 / 32.9 / 33.8 |
| Long tail of machines, and of queries | 0.3 and 2.2 | 0.1 and 2.6 | 1.4 and 11.6 | 0.4 and 8.6 |
| **Requests: p50 / p99** | | | | |
| Narrow | 1.3 / 5.5 | 1.7 / 9.2 | 5.3 / 22.2 | 3.8 / 20.3 |
| Medium | 2.7 / 6.2 | 4.6 / 11.6 | 10.8 / 24.9 | 8.6 / 24.6 |
| Wide | 2.7 / 6.5 | 5.6 / 11.5 | 11.4 / 25.6 | 9.8 / 26.1 |
| Giant | 5.0 / 8.4 | 9.6 / 13.1 | 21.2 / 34.5 | 20.3 / 31.4 |
| All: planning and failed attempts, within the clocks' error of 0.06 | 0.07 / 0.37 | 0.04 / 0.63 | 0.09 / 7.23 | 0.03 / 0.34 |
| All: admission wait | 1.11 / 5.31 | 1.51 / 9.00 | 4.47 / 22.0 | 3.42 / 20.1 |
| All: start messages and reports | 0.01 / 0.19 | 0.01 / 0.17 | 0.02 / 0.18 | 0.01 / 0.14 |
| All: run on the slowest worker | 0.14 / 4.88 | 0.08 / 9.82 | 0.25 / 13.6 | 0.12 / 13.9 |
| All: result | 0 / 0.04 | 0 / 0.06 | 0 / 0.05 | 0 / 0.04 |
| **The 400 cores, until 90% of machines finish** | 3,465 s | 5,309 s | 14,419 s | 12,871 s |
| Computing: drivers | 30% | 23% | 37% | 42% |
| Computing: JIT compilers | 11% | 9% | 2% | 4% |
| Computing: garbage collection | 5% | 3% | 6% | 5% |
| Sending: I/O threads, with decryption | 4% | 3% | 5% | 4% |
| Sending, mostly: the workers' system calls | 5% | 4% | 6% | 6% |
| Sending: tunnels and kernel threads | 12% | 10% | 14% | 13% |
| Other threads and processes | 3% | 2% | 3% | 3% |
| Disk: I/O wait, and GB written | 0%, 0.1 | 0.1%, 0.1 | 0%, 2.6 | 0%, 2.7 |
| Taken by the hypervisor | 10% | 6% | 11% | 4% |
| Idle | 22% | 41% | 18% | 21% |
| **The 400 workers in that time** | | | | |
| A driver is runnable | 67% | 45% | 76% | 73% |
| Waiting for the send window | 0.5% | 0.2% | 5% | 1.5% |
| Waiting for a consumer's credit | 5% | 0.2% | 0.6% | 0.5% |
| Waiting for input from another worker | 26% | 54% | 17% | 25% |
| Throttled for memory | 0.2% | 0.1% | 0.2% | 0.2% |
| No task granted | 1% | 0.7% | 0.7% | 0.2% |
| Retransmitted packets | 0.5% | 0.3% | 1.3% | 0.6% |
| CPU seconds of all coordinators, all managers, the busiest manager | 142, 15, 5 | 130, 23, 7 | 237, 51, 16 | 205, 43, 10 |
| **Why the last were last** | The giants' few consumers: 95 workers waited for credit in the last second | A slower machine | Three machines lost 37 to 50% of their cores, and the median machine was under 40% busy for the last 6 s | A slower worker |

| % of the workers' CPU time | Operators | Scans | Page encoding and decoding | Other exchange work | TLS | Sockets and other transport | Task start | JIT | GC | Other |
|---|---|---|---|---|---|---|---|---|---|---|
| Scale 4, ninth close | 31 | 6 | 6 | 3 | 3 | 12 | 5 | 14 | 10 | 9 |
| Scale 25, fifth close | 44 | 6 | 8 | 3 | 4 | 13 | 3 | 3 | 10 | 6 |

**The query history costs little here.** At scale 4 its 7 to 9 writes took 0.06 to 0.07 CPU seconds per close, and its code had 0.9% of the coordinators' samples and 1.7% of the managers'. No close ran without it.

### What stands in the way now

1. **Transport takes a quarter of the cores at scale 25**, where the limit allows about half of that: 3,700 s against 1,845 s. Over half of it is these machines' tunnels, which a real network does not have. Five templates send 173 GB.
2. **The limit omits garbage collection and compilers**, which take 8% of the cores at scale 25 and 16% at scale 4. With no idle core, these closes would still take about 30 s and 7 s. So no scheduling reaches 1.3 times the limit at scale 25; it needs less CPU time outside the drivers.
3. **Idle cores**, about a fifth. At scale 25 they are mostly in the last 6 s, when fewer than 110 queries wait for starved machines. Nothing moves a running task.
4. **Verdicts without a fault.** "Some of its links are down" failed 56 to 145 attempts in each close at scale 25, on six machines. No worker was marked dead. They are probably why 205 GB were sent instead of 161.
5. **The drivers' time at scale 25 has not fallen**, on these slower machines. `network_activity` needs 1,250 s instead of 1,912, but three of the next four templates need as much as before or more.
6. **Admission wait is most of a narrow query's time**: 1.1 s (4.3 s at scale 25) to run for 40 to 60 ms.

### A wrong guess

- **Choosing replicas late would be enough for a slow machine.** With 92e2dac8, workers of a machine that was 1.7 times slower than the median got 1.6 times the mean's driver time, and 290 workers waited for them. A verdict had turned on leveling, which moved shards to the least used worker: the slowest.
