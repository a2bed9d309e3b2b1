# Check the promises on real processes

## Problem and evidence

The simulator runs the protocol's state machines, but not sockets, files, sessions or the query path. The harness was
written from the brief and the documents by a model that wrote none of the product. It found three defects.

| Defect | Found by | Status |
|---|---|---|
| A queued SQL read failed with 55000, "succeeded, but its result has expired", if its coordinator was paused or cut off for longer than the lease | The 5th fault of a run at 6e96be9, and 13 times on separate machines | Fixed in f98f3ec |
| One inverted byte in `membership` kept a worker from ever starting, with the message "Input length = 1" | The 11th fault of a run at 6e96be9; it ended five runs early | Fixed in b6f1b81 |
| Killing one worker of 16 raised p99 by 1.75, 1.61 and 1.11 times. The first run after it rejoined had 2.7 times the p99 of the next | `peak` at 8212bd6, on an overloaded machine | Open |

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
power losses on separate machines did. The workload does not change limits or schemas during faults.

## Wrong guesses

- **A kill tests the lease.** It closes the sockets, and workers freed the threads within 0.6 s in all 50 trials. Only a
  pause or a partition makes them wait for their 6 s timer, hence `reclaim --silent`.
- **A client may give up after 3 s.** Cold logins on saturated cores took up to 10 s, and the checker reported the
  client's own timeouts as errors without a fault: 6 in the soak, 2 in the short test. The client now resends within one
  recorded call. The checker did not change, and a second model reviewed the change.
- **A dead coordinator's clients get a reset.** After a power loss, 119 requests that were already sent waited for the
  full 180 s. No server can end that wait. The client now enables TCP keep-alive; that has not run on separate machines.
- **Thirty minutes reach a steady state.** At 60 queries per second, the managers' ticket history filled only near the
  end, so the heap check failed. The last histogram has exactly 100,000 tickets, but a level heap after that is unmeasured.
- **A PID namespace is free cleanup.** Two soaks had equal process ids, and the second ended when `jcmd` could not
  connect, apparently because their sockets in `/tmp` collided.

## The last run

347 faults on earlier commits gave no violation. 508 faults on `a82d201` gave six P4 reports from three coordinator losses.
The logs show that the tickets had been adopted, or released and granted again. `ReclaimCheck` identifies a grant by team
and ticket id only, and probably needs the owner and attempt too. It is unchanged until someone else can check that
change. The same logs show an adopted SQL read that was retried until `max_run_time` after its client had gone.
