# Check the promises on real processes

## Problem and evidence

The simulator runs the protocol's state machines, but not sockets, files, sessions or the query path. The harness was
written from the requirements and the documents by a model that wrote none of the product. Its findings:

| Defect | Found by | Status |
|---|---|---|
| A queued SQL read failed with 55000, "succeeded, but its result has expired", if its coordinator was paused or cut off for longer than the lease | The 5th fault of a run at 6e96be9, and 13 times on separate machines | Fixed in f98f3ec |
| One inverted byte in `membership` kept a worker from ever starting, with the message "Input length = 1" | The 11th fault of a run at 6e96be9; it ended five runs early | Fixed in b6f1b81 |
| Killing one worker of 16 raised p99 by 1.75, 1.61 and 1.11 times. The first run after it rejoined had 2.7 times the p99 of the next | `peak` at 8212bd6, on an overloaded machine | See [attempt failures](attempt-failures.md#a-kill-at-peak-and-the-restart) |
| An adopted read of a connection ran for eight attempts after its client had gone | The logs behind the six P4 reports below | Fixed in 7374fb3; see [leases](leases-and-fencing.md#wrong-guesses) |
| A manager's heap grew from 12 to 145 MiB | `soak` | Fixed in 7374fb3 |
| `ALTER TABLE` failed 80 of 308 queued HTTP reads with 40001 | The first run with schema changes | Fixed in 7374fb3 |
| `CREATE TABLE AS` failed with 40001 if its source gained a column | `soak`, 70 times | Fixed in 2d16887 |
| `CREATE TABLE` got the permanent error 55000 while no worker was reachable | A run of 27 faults | Fixed in 2d16887 |

No run showed a wrong answer, a lost or partial write, a lost ticket or an exceeded limit.

## Options

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Checking writes | Batches and counters that only advance, so each read has a lower and an upper bound | A general linearizability search, which is exponential in the writes of unknown outcome |
| Partitions | A namespace per node, and a neighbor entry with an unused MAC address, which drops packets silently in one direction | A proxy, which acknowledges bytes and cannot tell senders apart under TLS; a blackhole route, which gives the sender an error |
| When another disk may be damaged | When the last one's files equal its peers' again | `gangway.shards`, which shows undetected corruption as in sync |
| P5 | 60 s outside faults | The proven bound, which is over 10 minutes here and so could not fail in a run |

## Decision

Workload, injector and checker share only the history file, so the same workload and checker ran on 11 machines. The
costs: a seed repeats the draws but not their timing, and memory-backed disks cannot test `fsync`, which only the 18
power losses on separate machines did.

## Wrong guesses

- **A kill tests the lease.** It closes the sockets, and workers freed the threads within 0.6 s in all 50 trials. Only a
  pause or a partition makes them wait for their 6 s timer, hence `reclaim --silent`.
- **A client may give up after 3 s.** Cold logins on saturated cores took up to 10 s, and the checker reported the
  client's own timeouts as errors without a fault: 6 in the soak, 2 in the short test. The client now resends within one
  recorded call. The checker did not change, and a second model reviewed the change.
- **A dead coordinator's clients get a reset.** After a power loss, 119 requests that were already sent waited for the
  full 180 s. No server can end that wait. The client now enables TCP keep-alive, and 36 later power losses left no client waiting.
- **Thirty minutes reach a steady state.** At 60 queries per second, the managers' ticket history filled only near the
  end, so the heap check failed. The last histogram has exactly 100,000 tickets.
- **One read shows the tombstones.** Workers drop them every 3 s. A second soak read 25 to 334, then 761, and failed.
  The audit logs had 1,175 releases in those 5 s, so 761 was one interval's worth. The test now compares each two
  minutes' peak, with the same limit. A second model reviewed the change.
- **A PID namespace is free cleanup.** Two soaks had equal process ids, and the second ended when `jcmd` could not
  connect, apparently because their sockets in `/tmp` collided.

## Six false P4 reports

508 faults on `a82d201` gave six reports from three coordinator losses. `ReclaimCheck` took every ticket of a
coordinator's long-query team for that coordinator's grant. The audit logs and the coordinators' logs show otherwise.

| Loss | Ticket | Records |
|---|---|---|
| Pause of coordinator 1, four reports | 53 | Coordinator 0 had adopted it and logged that attempt. Coordinator 1's own ticket, 631, was released after 5.97 s. |
| Kill of coordinator 1 | 14571 | Coordinator 0 had run it for 47 s. |
| Kill of both | 18327 | Workers released it after 0.14 s. A restarted coordinator got a new grant 3 s later. |

The ledger and the audit log now show the grant's index, and the ledger its owner. The check follows every grant of the
lost coordinator, of any team, and reports a grant that changes owner. A second model reviewed it.

## The managers' ticket history

The interface promises 100,000 finished tickets. Each cost 1.3 KB: its objects, and its bytes in the snapshot that Raft
keeps in memory. Only compression was built.

| Option | Assessment |
|---|---|
| Fewer tickets | Breaks the interface. |
| A preallocated ring | Level from the start, but as large as the worst case, and the snapshot stays large. |
| Files beside the log | A second store that snapshots, transfers and disk faults must cover. |
| Deflate blocks of 128, also in the snapshot | Over 169,000 tickets, the heap rose from 14 MiB until the history was full, and then stayed between 27 and 38 MiB. |

Statements that do not compress could still take 200 MB, so the oldest texts are discarded above 32 MiB. A search for a
rare state would inflate every block on the leader, so each block lists hashes of its teams and states.
