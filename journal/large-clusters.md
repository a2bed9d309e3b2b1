# Run 400 and 1,000 workers

## Problem and evidence

Month-end was correct on 64 workers. The first load on 128 local workers failed, and so did the first closes on 400 and
1,000 workers across machines. No run with a complete load returned a wrong answer. Machines and final figures are in
[the measurements of 0.2.0](benchmarks-0.2.0.md). Each row below is one run, and several fixes were deployed together, so the gain of a single fix is
known only where it is stated.

## One machine

| Symptom | Cause | Fix |
| --- | --- | --- |
| 128 workers at load average 200: 8 marked dead in the first `COPY` | Cold JVMs wait seconds for a core, and heartbeats were left to the busy I/O thread | Timer threads write their frames themselves. Worker timeouts grow by one unit per 3 workers per core. |
| 400 workers: a 112 MiB heap is exhausted in `COPY` | 2,048 buffered rows for each of 400 receivers | 65,536 rows for all receivers together |
| A coordinator needs 7.4 s of CPU to start | Class loading and C2 | With a class cache and restricted C2: 3.2 s |
| 200 workers exhaust 32 GiB in month-end | A relocated private copy of the class cache in each JVM, and C2's memory | No relocation, and C1 only: 34 instead of 50 MiB per worker at start, 27 GiB in all after the close |
| Loading is slow | Each worker sees too few rows for C2, and the Vector API is slow without it | Scalar loops and C1 from 8 workers per core |

Load time for 10 million rows, 200 workers on 8 cores, one machine per option:

| C2 on the data path, Vector API | C2, scalar loops | C1, scalar loops |
| --- | --- | --- |
| 87 s | 63 s | 55 s |

### False lease expiries

One run of 200 workers expired six leases of live coordinators. Rehearsals with 50 workers on 4 cores did not reproduce
that, even with release 0.1.0, so both causes below are probable and neither is proven.

| Cause | Evidence | Fix |
| --- | --- | --- |
| A new coordinator's first lease lasted 1.5 s | Found by reading. It explains why no query failed. | The renewal that registers a coordinator counts. |
| Runnable worker threads stretch a coordinator's collection pause | 0.96 s in a rehearsal | Workers run under `nice`: 0.46 s, one run each |

Two runs of 400 workers and 50 coordinators on 32 cores then had no expiry, with pauses of up to 1.4 s. `nice` has a cost.
In the second run, other work left the workers 11 cores. After it increased, workers missed heartbeats for 18 s, the managers
held ten elections, and the run was stopped at 230 s with about three quarters of its queries answered. A third
run, on an idle machine, finished in 91 s with no expiry, false death or second election.

Coordinators are now probed in parallel; its gain at 50 coordinators was not measured. A worker held 14 MB of live data
in a 90 MB heap. Eager shrinking cut 50 workers from 4.5 to 4.2 GB at equal CPU time.

## Many machines

| Symptom | Cause | Fix |
| --- | --- | --- |
| Found by reading: every pair of workers would connect | Lookups and gathers chose random receivers | The coordinator relays tiny exchanges, and receivers come from a fixed subset |
| 362 attempts fail with "a stream message was lost" | A bug of that relay: a worker sent directly to a peer with which it shared another exchange | Relay all exchanges of a plan or none |
| 400 workers: 1,129 aborted handshakes, 44 false deaths | Hundreds of TLS handshakes per cold JVM filled the carrier threads and exceeded 10 s | Limit concurrent handshake computation, one key share, a 90 s timeout. The next run had neither. |
| 25,592 connections closed as silent | Congestion: one machine had dropped 151,273 packets and held 1 GB in socket buffers | Timeouts grow with the query's width and the connection count. The next run closed none. |
| 107 tickets fail with "the plan changed while it was queued" | Each new suspicion cost a queued ticket an attempt | At most two new plans for suspicions |
| Machines 33, 43 and 73 are busy while the median is at 47% | A 40-shard table had stride 10 on a ring of 50 hosts | A narrow table's shards are adjacent on the ring |
| 1,000 workers: 146 errors in 223 s | Workers of a machine register together, so one machine had 8 of the first 32 indexes | Receivers are chosen by hash, and connection timeouts grow sooner: no error, 53 s cold |

For a slow worker, restarting its running queries was rejected without a trial: skewed data or a saturated cluster would
cause restarts that add load. Only new plans avoid it.

## Exchanges in two steps

In 0.1.0, month-end with 333 million rows on 400 workers never finished. Shuffles connected nearly all pairs, a cap of 32,768
streams forced joins to move both tables onto 81 workers, and 32 fixed workers merged every gather.

`a26e51e` routes wide exchanges along the rows and columns of a fixed grid. The forwarders are an ordinary stage, so credit,
completeness checks and admission needed no new rule. Routing frames in the transport was rejected without a trial: it would
keep 160,000 streams with their small pages, and could not merge aggregates.

A test build switched each feature on one cluster of 400 workers with 333 million rows. Each cell is one run, and the JVMs
were still getting faster.

| Variant | Month-end (s) | Giant queries per second | Scans per second |
| --- | --- | --- | --- |
| Two steps, load-aware replicas, 2 MiB of credit per task | 16.9, 15.4, 14.7 | 6.8 | 366, 393 |
| Direct streams, without a cap | 29.7 | 3.5 | 303 while connecting, then 433 |
| Replica choice ignores load | 16.2 | | 329 |
| Shards move three times as readily | | | 413 |
| 8 MiB of credit | 13.2 | | |

Forwarded exchanges got 4 MiB, since 8 MiB for 50 concurrent shuffles would exceed a small worker's exchange memory. Three
changes of that commit were not measured alone: backpressure from the connection, six TLS records per system call, and a Zipf
estimate that moves a partial aggregation below a join. With the last, the revenue report shuffles 21 million rows of the
185 million that it scans, and no worker receives all rows of the largest customer.

`4d9961a` lets a worker scan all three of its replicas while the cluster is busy. It cut the mean width from 276 to 174.
Against one run without it, the median scan rate changed by -1%, 8% and 9% on 25, 100 and 400 workers.

Efficiency was 74% on the first cluster (393 against 531 scans per second) and 65% on the last, with other machines and a
faster engine. Month-end on 400 workers was slower on the last, 16 to 21 s. Whether the machines or a commit in between
caused that is unknown. The 44% of 0.1.0 was measured with 64 clients; the last cluster had 64% with those.

## Ten billion rows

| Symptom | Probable cause | Fix, not run again at this size |
| --- | --- | --- |
| Nine `COPY` statements fail after 8 to 12 s: "the query's grant is no longer valid" | A coordinator's first 1,000 TLS handshakes delayed start messages beyond the 6 s for which workers kept early pages | `85f8219`: 60 s |
| One `COPY` has too few replicas | A congested replica missed a probe of 6 s | `85f8219`: the query's keep-alive timeout |
| The cluster idles for 3 minutes, and one query uses all 8 attempts | One machine could not reach some peers, but answered the managers and the probes. Each retry avoided only one of its 8 workers. | `aec2bab`: a query avoids a host after two failures |

## Open problems

- **A partly connected machine stalls every wide query for 60 s per attempt.** Coordinators do not share their suspicions.
- **Under saturation, a coordinator's heartbeat can be 6 s late.** That cost two attempts in the warm close of 10 billion rows.
- **Exchanges of up to 64 tasks still connect arbitrary pairs**, idle connections are never closed, and two ends that connect
  at once keep both connections. Kernel socket buffers are bounded only by credit.
- **p99 stayed near 6 s for 20 s after a partition had healed.** The cause was not found.

## Wrong guesses

- Threads were expected to limit one machine. 453 JVMs had at most 11,600; memory and JIT warm-up were the limits.
- Handshakes were taken for the whole cause of the closed connections. With them fixed, more connections closed than before.
- A producer's timeout was first scaled by its own peer count. It has one peer in a gather, and that peer has 400.
- A merge tree was expected to speed up scans. Once connected, direct gathers to random workers were as fast. The tree only
  bounds the connections.
- Combining short tasks was expected to nearly halve their cost. Their CPU time per scan fell by 14%, engine changes included.

## Release 0.3.0

The full close ran on 400 workers at scale 4, seed 4712. [Benchmarks](benchmarks-0.3.0.md#large-clusters) has the final runs.

- **At 90ccdbc a warm close took 44 to 49 s, with a quarter of the CPU in use.** The largest shards had 12 to 15 times the mean work, because account sizes
  follow a Zipf distribution and a shard runs on one one-core worker. That probably also explains why 1,000 workers are only 1.4 times as fast as 400.
- **Three of five managers stopped a minute after an upgrade from 0.2.0.** A converted ticket had no run time, which failed only when 128 tickets were
  compressed together. The upgrade tests ran fewer. 1a161de fixes it and tests every required component; the same directories then opened whole.
- **The first checked round of faults reported 126 violations of P1, all false.** The harness compared the close's teams, whose limit is 48 and whose peak was 47, with its
  own limit of 2. ca563af compares only its own teams. The round was repeated with the same seed and faults, and had no violation. Its closes took 55, 37, 33 and 53 s, and those of the first round 53, 27, 29 and 78 s.

Open problems:

- **Two attempts waited 48 and 60 s for a keep-alive** in the first round, and then succeeded on retry. The waiting workers were on a machine that had restarted after a power loss.
  The stalls began during the partial partition of another machine. [0.4.0 fixes the probable cause](worker-health.md#detection-within-a-second).
- **Two closes without faults took 33 s after the second round, against 22 s before the first.** The build, the 5,000 tables, the replicas' placement after the faults and the
  machines' speed may each have differed. The same build and tables took 27 and 29 s during the first round.

## Release 0.4.0

0.2.0 and acc8c9c2 ran side by side on the same machines and took turns, with TLS and default JVM options for 4 GiB per worker. 25 workers had 21 million rows of
month-end, seed 8117, and 400 workers had 333 million. Every answer was checked, and none was wrong. [Wide exchanges](wide-exchanges.md) has the changes.

| Measure | 0.2.0 | acc8c9c2 | Target |
| --- | --- | --- | --- |
| Scans per second, 25 workers | 500 / 528 / 558 | 582 / 583 / 615 | |
| Scans per second, 400 workers | 262 / 259 / 276 | 347 / 374 / 361 | |
| Scan efficiency, of the medians | 50% | **62%** | 80% |
| Month-end (s), 25 workers | 10.1 / 7.3 / 7.5 | 5.4 / 6.4 / 6.8 | |
| Month-end (s), 400 workers | 21.4 / 20.6 / 18.3 | 20.3 / 13.2 / 15.3 | |
| Month-end efficiency | 36% | **42%** | 65% |
| First close at once after a restart (s), 25 workers | 20.5 / 20.5 / 22.3: 2.7x | 15.9 / 16.1 / 14.3: **2.5x** | 1.4x |
| The same 70 s after the restart | | 8.0 / 7.7 / 8.0: 1.2x | |
| First close after the load (s), 400 workers | 37.9: 1.8x | 19.1: 1.25x | 1.4x |
| CPU of each worker in a nearly empty query (ms), 4 workers | 0.21 / 0.22 / 0.23 / 0.27 / 0.23 | 0.38 / 0.26 / 0.27 / 0.30 / 0.26 | 0.5 |

Bold figures miss their target. The 400 workers were still getting faster: their next six closes took 11.4 to 15.2 s beside four writers, which would be 54%, and 1.6x for the first close.
During scans, their machines were 41 to 82% busy and drivers had 45% of the cores. Probably each scan still waits for its slowest worker. 0.2.0 had 65% on
other machines, so the machines matter as much as the release. A nearly empty task became about 15% dearer, and on another machine it cost 1.04, 0.40 and 0.37 ms soon after a start.

Beside four writers, 5,000 more tables changed nothing that could be measured, and the leader did not change:

| Tables | Lookup p99 (ms), 64 clients | Month-end (s) |
| --- | --- | --- |
| 10 | 91 / 91 / 65 | 12.3 / 14.1 / 11.4 |
| 5,010 | 69 / 62 / 63 | 15.2 / 11.8 / 11.5 |

psql's `\d` then took at most 0.41 s, `getColumns` 0.12 s and the console 0.40 s. Without the writers, a 1,000-row insert took a median of 84 / 80 / 79 ms.

### The full close with faults

Six closes of 80 million rows ran beside those tables and writers and `bin/test-faults record`. The checker found no violation in its 28,621 requests, and the four writers' row count was exact.
Audit logs are not synced, so the power loss erased the earlier part of eight and left zero bytes there, which were removed before the check.

| Faults during the close | Seconds | Failed queries of 6,000 |
| --- | --- | --- |
| None | 15.1, 13.7 | 0 |
| Power loss of a worker machine, and 20 s later of a coordinator machine | 48.1 | **61** |
| Power loss of the leader | 16.2 | 275, each at once, probably on a connection to the machine lost before |
| A worker machine paused | 18.5 | 0 |
| A worker machine cut off | 19.1 | 0 |

A partial partition followed, under the recorded clients and the writers only.

**The 61 failures are a regression.** After the power loss, all shuffles started again at once, and the network dropped 1.9 million packets in 14 s. Healthy workers
were marked dead or unreachable, which repeated more shuffles, until tickets had used their 8 attempts. The probable cause is that shuffles now have larger windows and more direct
streams, together with faster verdicts. The [limit that was built for such bursts](wide-exchanges.md#wrong-guesses) had been removed, and there was no machine time to try it again.
Some of those attempts were grants under which nothing had run, because the plan was out of date. Since ad6ba9b they do not count. That leaves the congestion, and was not tested on 400 workers.

The five managers also needed 45 s to form their first quorum, on two shared cores each and with 900 nodes connecting. The cause was not examined.
