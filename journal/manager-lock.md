# Take the disk and the collector out of the manager's lock

## Problem and evidence

With 20,000 tables and 200 commits per second, the managers must make 30,000 grants per second, and losing or adding a worker
must stall no grant for more than 100 ms. [The catalog redesign](catalog.md) ended at a median of 28,566, with steps of up to
68 ms under the lock, and a restarted manager replayed its whole log in one step.

Profiles of `LargeCatalogBenchmark` and the log of long lock holds showed these causes:

- The leader synced its log inside the step, and the step's frames left only after it. The leader's sync and the followers'
  therefore ran one after the other, although the code sent the entry first.
- The leader decoded its own entries, encoded one message for each follower, and compressed the ticket history under the lock.
- G1's pauses reached 0.8 to 1.0 s on a starved VM, and caused elections.
- The first loss of a worker ran code that had never been loaded, and deoptimized the commit path. Cold, the first `ReportFiles`
  took 61 ms and the first `AppendWrite` 92 ms.
- One step rejected any number of queued requests, which once took 589 ms.
- A commit of a team with a `storage_limit` summed all tables.

The benchmark had faults too. Its 50 coordinators kept 50 catalogs in one heap, whose pauses of up to 1.7 s counted as grant
latency. It measured ten tables in a cold JVM and 20,000 in a warm one, and only the first seconds of a repair. Its coordinators
now share the decoded chunks, it warms up first, and it measures until the last shard has moved. Its figures are therefore not
comparable with the earlier entry's.

## Options

Grants per second beside 200 commits per second, with 20,000 tables and 50 coordinators. Each run had 16 cores of a 32-core
machine and lasted 20 s. A G1 run and a ZGC run shared the disk, and the two rows alternated.

| Log writes | G1 | ZGC | Longest step, G1, ms | Longest step, ZGC, ms |
| --- | --- | --- | --- | --- |
| In the step | 24,122, 29,264, 28,397 | timed out, 26,991, 28,372 | 519, 58, 67 | 76, 60 |
| On another thread | 34,585, 38,414, 39,398 | 36,573, 37,925, 36,235 | 40, 365, 30 | 26, 370, 23 |

The steps of 365 and 370 ms were simultaneous, so probably one stall of the disk or the machine.

On an 8-core VM, ZGC made 26,953 and 32,394 grants per second with longest steps of 56 and 23 ms. G1 made 28,184 and 34,907, with
116 and 43 ms. In these few runs ZGC cost about 5% of the rate, and shortened the longest step.

With all changes (f7c0281b), one run of ten minutes had 16 cores, and three runs with faults had the other 16:

| Measurement | Ten minutes | Three runs with faults |
| --- | --- | --- |
| Grants per second | 40,159, with no leader change | 33,271, 35,850, 42,431 |
| Longest step meanwhile, ms | 37 | 17, 12, 9 |
| Leader CPU with 20,000 tables over 10: commit | | 0.72, 0.99, 1.58 |
| `CREATE` and `DROP TABLE` | | 0.47, 1.56, 0.87 |
| Grant | | 0.31, 0.67, 0.80 |
| 49 coordinators start together, s | 5.1 | 2.7, 2.9, 2.5 |
| Slowest grant while a lost worker is replaced, ms | | 76, 44, 41 |
| Slowest grant while a new worker is filled, ms | | 59, 35, 45 |
| Leader's death to the next grant, s | | 0.32 to 0.66 |
| Rejoin with the disk, and without, s | | 4.1 to 6.0, 4.8 to 6.9 |

The slowest grant of the ten minutes took 281 ms. Steps in a cold JVM or around a failover took up to 146 ms.

One 8-core VM is too small for all of these processes. Four runs there made 23,452 to 37,898 grants per second. Their slowest
grants took 32 to 261 ms for a lost worker and 15 to 436 ms for a new one, and one rejoin took 26 s.

## Decision

- A thread writes and syncs the log. A follower withholds its acknowledgement until the write is durable, and the leader counts
  itself only after its own. A manager without peers still syncs in the step, because nothing can overlap with it.
- `gangway manager` uses ZGC. A local cluster keeps G1.
- The log is replayed in portions of 256 KiB, a snapshot is decoded before the node starts, the next log file is prepared in the
  background, and a step rejects at most 200 requests.
- `RepairWarmUp` replaces a worker in a private catalog when a manager or a coordinator starts.

A commit still holds the lock for as long as it takes to apply. One transaction that created 8,000 tables stalled other
statements for 1.5 to 2.3 s.

## Wrong guesses

- The earlier entry proposed two log entries in flight. One is enough once the syncs overlap.
- The first version of the asynchronous log reported a rejoining manager as a follower before that was durable. The Raft
  simulation found it at seed 457, after it had been given slow writes. With 3 s for each write on all disks, most elections
  split; 0.5 and 1.5 s are tested.
- Failover seemed to take up to 2.1 s with ZGC. The benchmark waited for the killed process to exit before it requested a grant.
- The first warm-up left stalls of 400 to 700 ms, because it made no commit during a move. All 50 coordinators of the benchmark
  then deoptimized `WriteSet.addWrite` at once.
- ZGC does not remove all long steps: while it first touched the memory of a fresh VM, steps took 150 to 600 ms.
