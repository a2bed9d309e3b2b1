# Where the time goes in the full close on 400 workers

## Question

One machine shows neither a real network nor the skew of 400 shards. Does scheduling by work, with the send window, shorten the
close on 400 one-core workers against 0.5.0? How far is it from the limit of those machines, and do they compute, send or wait?

**A warm close takes three to five times the limit, and the machines mostly wait.** They are idle for over 40% of it, and moving shuffled rows costs more CPU time
than all drivers. Six templates send 98% of the bytes. Most workers wait for the few workers that have a hot shard or a slow machine.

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
