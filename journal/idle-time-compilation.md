# Compile in idle time on one-core workers

## Problem and evidence

On 24 one-core workers the compilers take 13% of the third close and over 40% of the first, and on 400 workers 11% of a warm close. [Other thresholds](cold-starts.md) only move that time into the drivers.

A compilation log of one of six such workers shows that C2's work loses its value quickly. Times are elapsed seconds on a shared machine.

| Period | Methods | C2's time | Of it for methods with over 30 loop iterations per call |
|---|---|---|---|
| Start and load | 926 | 7.0 | 54% |
| First close | 1,095 | 9.5 | 42% |
| Second close | 399 | 4.5 | 30% |
| Third close | 174 | 2.1 | 3% |

The third close compiles methods such as `ScanCursor.<init>`, in 104 ms after 2,400 calls. They repay that only over many closes. Yet C2 has nice 0, and a long query's driver nice 10, so C2 always went first,
and then had nothing to do between two closes.

**None of the 24 workers had ever warmed up**, although earlier entries say that the warm-up was enabled. It needed 1 GiB of heap beyond the query memory, and they have 0.9 GiB. It now needs 640 MiB (bd0b139e).

## Options

Each row is one cluster of 12 pinned workers with the heaps of 24, on 16 cores of a quiet machine, at scale 0.5 with 3,000 clients and seed 73019. Two clusters ran at a time, and a script set the priorities. The closes were about 5 s
apart. All answers were right. The machine's speed drifted, as the coordinators' CPU time shows.

Every row with another priority keeps waiting methods in C2's queue, and turns off the feedback from its length. *Low* is a threshold of 1,500 calls instead of 5,000. *Blocking* makes a driver wait for a vector kernel's compilation.

| Warm-up | C2's priority | Other | Closes 1 to 4 (s) | C2 in closes 1 and 3 | Drivers in them | Coordinators in close 3 |
|---|---|---|---|---|---|---|
| No | Default | | 26.3, 15.5, 11.5, 10.8 | 116, 16 | 140, 91 | 17 |
| No | Default | | 26.7, 14.0, 12.6, 11.2 | 116, 17 | 139, 98 | 18 |
| Yes | Default | | 25.0, 14.7, 12.7, 11.6 | 103, 18 | 137, 98 | 19 |
| Yes, a third of the rows | Default | | 24.8, 14.9, 12.4, 11.9 | 103, 17 | 132, 92 | 19 |
| No | Nice 19 | | **92.7**, 11.7, 10.5, 10.5 | 135, 18 | 458, 85 | 15 |
| No | Nice 19 | Low | 48.0, 14.6, 10.5, 9.0 | 90, 19 | 414, 85 | 17 |
| No | Nice 13 | Low | 48.3, 13.7, 8.9, 8.6 | 169, 15 | 271, 70 | 12 |
| A third | Nice 13 | | 27.2, 14.2, 13.4, 12.3 | 93, 23 | 172, 101 | 19 |
| A third | Nice 19 | Low | 38.9, 13.0, 12.5, 9.2 | 99, 20 | 303, 102 | 17 |
| A third | Nice 19 | Low, **blocking** | **22.5**, 13.7, 11.8, 11.2 | 36, 20 | 179, 96 | 17 |
| A third | Nice 19 from the second close | Low | 28.0, 12.7, 12.7, 12.5 | 142, 20 | 132, 95 | 17 |
| No | **`SCHED_IDLE` from the second close** | | 24.3, **10.4, 9.1, 10.3** | 105, 9 | 126, 79 | 13 |

C2 orders its queue by each method's rate of calls and iterations. A vector kernel is about 35 times as slow until it is compiled, so it has a low rate and waits longest, which explains the slow first closes. A blocking
compilation goes first, and the waiting driver frees the core for it.

Nice 19 still leaves C2 an eighth of the core beside a background driver, which is all that it needs in a third close. `SCHED_IDLE` leaves it 3%. Low thresholds and smaller warm-up tables gained nothing that the drift does not explain.

## Decision

A standard worker whose CPU affinity has one core compiles kernels with blocking, and gives C2 nice 19 for its first 8 CPU seconds and `SCHED_IDLE` afterwards. `CompilerDeferral` and `conf/one-core-worker-jvm.options` do that.

It alternated three times with bd0b139e, which has the warm-up, on 24 pinned workers at scale 1 with 3,000 clients and seed 64187. All answers were right. The host was noisy, so the last row matters.

| | Before | After |
|---|---|---|
| **First close (s)** | 25.7, 22.5, 22.0 | **19.2, 17.9, 17.8** |
| Its p99 | 19.4, 18.1, 16.9 | 15.3, 12.9, 14.1 |
| Its CPU seconds of C2, and of drivers | 177, 155, 168 and 283, 255, 241 | 69, 45, 58 and 298, 293, 286 |
| Second close | 13.5, 14.2, 15.6 | 17.6, 11.6, 10.5 |
| Third close | 13.6, 11.3, 12.1 | 16.2, 11.7, 11.1 |
| Its CPU seconds of C2, and of drivers | 38, 33, 32 and 214, 184, 197 | 25, 16, 28 and 244, 206, 193 |
| Then `telecom_close.py` at scale 0.5, twice, in the last pair | 5.5, 5.6 | 5.6, 4.6 |
| Seconds for which the virtual CPUs waited for the host, in the whole run | 285, 327, 144 | 555, 180, 4 |

**The first close is a fifth shorter, and takes 1.5 to 1.6 times the third in the two quieter runs, against the target of 1.3. The third close gains nothing that these runs establish**, so the target of 85% stays missed.
A new workload on a cluster whose C2 already has `SCHED_IDLE` was no slower.

**Roofline.** C2 still got 16 to 28 s in the third close, where a busy core would leave it 8. So cores are idle for part of it, and the busiest workers decide its time. The first close's drivers need 90 s more than the
third's, and C1 25 s more. That alone is 1.45 times, so the rest needs compilation before the close.

Workers with more cores keep the defaults. C2 is 3% of their warm close, and in a local cluster they share their cores.

**The risk is a busy process on the same core and in the same scheduling group.** C2 then gets 0.3 to 1.5% of the core, and a driver waits seconds for each kernel that is not yet compiled. An unprivileged thread cannot regain its
priority, so the worker cannot react. With an endless loop in the session of one of six new workers, on a shared machine, the load took 46 s instead of 14, and two closes 64 and 14 s instead of 20 and 7. The waiting worker
was not judged slow either. A local cluster's nodes have their own sessions, which are separate groups if the kernel's autogroups apply, as are cgroups with a CPU controller.

## Wrong guesses

- **A lower priority was already tried.** The earlier trial used nice 6, which is still above the background drivers, and the JVM dropped each method that was not called for 50 ms from the queue.
- **Without C2, the third close is 13% shorter.** That assumed that no core is idle.
- **The queue's order is the order of value.** That holds except for the kernels, where it matters most.
- **A warm-up beside the load does much for the first close.** The load takes 12 s, in which a worker only fills its tables and starts the first of ten rounds. It saved 6% of the first close.
