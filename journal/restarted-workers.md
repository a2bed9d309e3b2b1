# Keep reads off a restarted worker until it is warm

## Problem and evidence

Closes took [up to 3.7 times as long](faults-on-400-workers.md#all-ten-racks-restart) while 400 workers restarted a rack at a time. Six pinned workers on one machine, restarted one at a time as the manual said, show the same:
11.1 and 9.8 s against 2.8 s. `SlowStart` should have prevented that, but was off nearly all the time:

1. It did not apply while any worker was suspected, and a stopping worker counts as suspected. The next rack got its SIGTERM seconds after the previous one had registered.
2. It did not apply to more than an eighth of the workers, and two racks of ten are more.
3. It gave each worker a quarter of the plans after 15 s, however cold it was. A wide query then had ten cold workers. Their real queries also postponed their warm-ups.

**The admission waits of 36 s were a consequence.** The queries that waited for cold workers filled their teams' limits. The longest wait is three quarters of any slow close: 26.5 of 34.5 s in a cold one on 400 workers, and 23 of 30 s on 1,000.

## Options

| Option | Verdict |
|---|---|
| A worker registers only when it is warm | Its shards would lack a replica for another minute, and be unavailable after a power loss. |
| A longer slow start | It does not know the machine's speed, and gives the operator nothing to wait for. |
| **The worker reports its warm-up, and plans avoid it meanwhile** | Avoided workers still get writes, and the reads for which no other replica exists, so no statement waits or fails. The report needs cluster version 2. |
| A new column or state in `gangway.nodes` | `joining` exists for managers, and the manual's query already waits for it. |

If more than a third of the workers warm up, all count as warm from then on. Otherwise the last ones after a start of the whole cluster would be left out of its first close.

## Results

On those six workers, at scale 0.25 with 1,200 clients, 33 closes during three restarts took 2.7 to 4.1 s, against 3.5 s before them. That is one run on a shared machine, whose client noticed errors but compared no answers.
**A restart now takes 43 to 54 s instead of 2 to 10**, and about 90 s for a rack on the large cluster.

On 400 workers, seven closes during the restart of two racks took 18.8, 6.8, 6.6, 9.4, 6.7, 6.7 and 5.6 s, against about 6 s. In each of the two slow ones, exactly one of the 40 restarted workers got queries, from 2 to 5 s after the close began.
The two were the last scans of the same stages of 40 tasks, and in the first close the second worker was one of the two most loaded. So they probably hold a hot shard, whose other two replicas were judged slow, which made all three avoided.
That verdict is not logged. Plans now ignore it while they avoid a new worker, which has not been measured.

## Wrong guesses

- **The report arrives soon enough.** It takes up to a second. A script that polled in that time restarted the next worker, and a close that was planned in it took 8.2 s. A new worker now counts as warming up for its first 3 s.

## Test

`JoiningWorkersTest` reads, writes and vacuums a shard whose three replicas are `joining`. It holds them there by offering a warm-up whose statements it never supplies.
