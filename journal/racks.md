# Racks: windows of a ring, staged moves and paced repair

## Problem and evidence

Replicas were spread over hosts only. The ring sorted hosts by name, and machines with adjacent names usually share a rack, so nearly every shard of a real
cluster had all three replicas in one rack. The same fact makes the first naming of racks the hard case: it moves about three quarters of all replicas.

## Where the shards of an existing cluster go

`RackPlacementTest` runs the planner on 400 workers with tables of 400, 800 and 40 shards, which have 3,720 replicas. Each cell is replica sets / copied replicas.
"Adjacent" racks follow the host names, and "scattered" ones are drawn at random. A new cluster has 400 sets.

| Option | 3 adjacent | 10 adjacent | 3 scattered | 10 scattered | One of 3 returns after its repair |
|---|---|---|---|---|---|
| One replica at a time, to the least loaded worker | 1,224 / 2,629 | 1,220 / 3,477 | 903 / 1,437 | 607 / 463 | 1,144 / 1,651 |
| Each shard to the best free window (1d6c78dc) | 404 / 2,718 | 400 / 2,912 | 807 / 3,174 | 680 / 1,052 | 403 / 2,309 |
| First the windows that keep two replicas, then any | 404 / 2,716 | 400 / 2,904 | 820 / 2,844 | 649 / 914 | 404 / 1,329 |
| The second pass only for shards in one rack | 428 / 2,724 | 525 / 2,882 | 899 / 1,535 | 600 / 490 | 443 / 1,245 |
| **The second pass for all, if at most a tenth stays outside the ring** | 404 / 2,716 | 400 / 2,904 | 904 / 1,591 | 600 / 490 | 404 / 1,329 |

With scattered racks the number of sets stays at up to 2.3 times the workers. Reaching the ring there would copy nearly everything, which we did not build.
While one of three racks is lost and repaired, there are 838 sets.

`ScaleOutTest` plans a third of a close on these placements, at scale 4 with spread hot keys:

| Workers, racks | Tasks (thousands) | Streams (thousands) | Busiest worker's rows over the mean |
|---|---|---|---|
| 400, none | 64.3 | 141 | 2.1 |
| 400, 3 or 10 from the start | 64.3 | 141 | 2.1 |
| 400, 3, after one has returned | 64.2 | 140 | 2.3 |
| 400, 10 adjacent, named later | 67.6 | 148 | 2.1 |
| 400, 3 scattered, named later | 67.1 | 146 | 2.6 |
| 1,000, none | 194 | 370 | 2.1 |
| 1,000, 25 from the start | 189 | 363 | 2.1 |
| 1,000, 3 adjacent, named later | 173 | 323 | 2.2 |

Moves count shards and not rows, so they can put the large shards of several groups on one worker. That is the likely cause of the 2.6.

## Racks of unequal size

Three racks for each shard and equal loads exclude each other once a rack has over a third of the workers. Diversity wins, up to three times the mean load. Without
that limit, the first worker of a new third rack would get a copy of all data. The limit is one look-ahead: a window takes a worker for its rack only within nine positions.
Any cluster of up to nine workers is therefore strict.

A construction that lays the racks end to end and takes the workers at t, t + 1/3 and t + 2/3 gives exact loads and only N/3 sets. It was not built: its sets are disjoint, so no
neighbor can take over the scans of a hot shard or of a dead worker.

A worker without a rack counts as its host. Counting all such workers as one rack would make the first named worker the second rack of every shard.

## Writes that span a move

A commit needs two racks of the shard's current replicas. A write that began while the shard was in one rack has no file in the second, so the move would fail every open transaction and
long `COPY`. Comparing the write's age with the replica's needs a new field, since one is a log index and the other a catalog version. Instead such a move is staged: the
shard briefly has up to six assigned workers, of which the first three count. The existing wait for writes that span a move then ends the stage. No stored record changed.

The first worker of a second rack still fails the open writes of replicated tables with 40001, once.

## Plans that span a move

The end of a move invalidates each queued plan that reads the old replica, and the statement returns its grant. When a rack returned during a close of 20 workers, 434 grants were returned.
A statement fails after 64, which a wide one could reach during hours of moves. Reading only the replicas that stay would load them with up to three times their share, so only a
statement whose plan has already been invalid does that.

## While one of three racks is lost

Leaving shards with two replicas saves copying a third of the data twice, but one more disk then leaves a single copy. Repair therefore runs after the usual 60 s. If the rack returns first, the unfinished repairs are cancelled.

## Pacing repair

The fixed 128 MiB/s is all of a gigabit link and little of a large server. A worker with queries now uses a tenth of the rate at which single chunks arrive.
A worker applies one manifest at a time, so slow copies would delay urgent ones by hours. After 5 s it starts only urgent copies, and after 60 s its running ones are no longer paced.

`bin/test-faults --isolated repair` (seed 6101) loses one of ten workers on links of 50 Mbit/s. The cells are the seconds of a close of shuffles before and during the repair, in three trials on 8 shared cores.

| Pacing | Before | During | Median ratio | Repair (s) |
|---|---|---|---|---|
| None | 15.1, 16.1, 17.7 | 17.6, 20.3, 22.3 | 1.26 | at most 17 to 26 |
| A fifth, at least 1 MiB/s (1d6c78dc), beside a busy process | 18.5, 22.1, 20.5 | 22.5, 27.3, 24.3 | 1.22 | 25 to 32 |
| **A tenth, at least 256 KiB/s, and the rate falls at once** | 15.8, 18.0, 17.6 | 15.4, 15.0, 17.1 | 0.97 | 20 to 25 |

The paced repair does most of its work once the close has ended. Its floor of 1 MiB/s had been a sixth of such a link.

## Losing a rack at the peak

`bin/test-faults rack-peak --silent` ran at scale 0.25 on loopback, on 8 cores that other jobs shared. No statement failed, no answer was wrong, and no healthy worker was marked dead.

| Lost workers | Without the fault: time, p99 (s) | With it | Repeated grants |
|---|---|---|---|
| 2 of 20, 3,000 clients (seed 5203) | 20.0, 15.7 (not yet warm); 9.6, 7.0; 10.5, 7.8 | 15.3, 11.9; 7.8, 5.5; 12.0, 8.5 | 400; 1,226; 938 |
| 4 of 12, 1,000 clients (seed 5101) | 4.6, 2.8 | 5.9, 5.2 | 601 |
| 4 of 12, 2,000 clients, with verdicts on a whole rack (seed 5307) | 5.4, 3.6 | 7.0, 4.8 | 1,204 |

The noise exceeds the effect, and the survivors inherit the lost workers' cores, so these runs bound only the cost of detection and retries. In the second row, the rule that avoids at most an eighth of the workers
left three of the four without a verdict for 4.7 s. It now exempts the workers of one rack. Nothing ran on separate machines.

## Wrong guesses

- **Scheduling by work needs the ring.** It needs only that each worker has a few shards. Random sets cost under a tenth more tasks and streams.
- **The simulator would find a commit in one rack by the data that it loses.** It missed both planted bugs in 20,000 seeds, since that takes three faults in order. A check of each commit's racks finds them within 200.
- **A drain may use any live worker.** With two racks and the other worker of the draining one's rack dead, it moved the shard into one rack. The simulator then lost that rack's disks, in about one of 10,000 long runs.
- **A worker without a rack can be a commit's second rack.** In `bin/test-faults racks`, two transactions then failed with 40001 while racks were being named. Once two of a shard's workers had named their
  common rack, the third was required, just when it restarted to name the same one.
