# Finish compiling before the first close

## Problem and evidence

On 1,000 unpinned workers with `--cores 1`, the [first close](first-close-at-full-size.md) took 30.2 s against 6.9 s, and each worker's compilers 5.4 CPU seconds against 0.8. Handshakes were [the other cause](connections-in-advance.md).
On 400 workers that had been idle for 7 minutes it took 9.6 s against 6.3 s, and the compilers still took as much CPU time as the drivers.

1. A coordinator offered the warm-up to 20 workers a second, so the last of 1,000 began it after 50 s.
2. The throttle counted the warm-up's own threads as load. A one-core worker used 27.7 CPU seconds in 39.6 s.
3. Only a CPU affinity selected the [options for one core](idle-time-compilation.md). Each of eight workers on a machine had eight collector threads, and C2 at full priority.
4. A coordinator warmed up on four workers, empty tables and cached plans. Its first close then compiled 1,667 new methods with C1.

Unless stated otherwise, figures are from a quiet 32-core machine. A *small cluster* has six unpinned `--cores 1` workers on six cores, and the other nodes and the client on two, at scale 0.25 with 1,200 clients and no TLS.

## Each change

| Change | Gain by itself |
|---|---|
| All offers within 8 s | By calculation, 42 s more for the last of 1,000 workers. |
| A one-core worker's throttle ignores threads of a lowered priority, and real queries unless they use a third of the core | The warm-up ended after 38 s instead of 50 s, in two single runs of each on a shared machine. With the next change it takes 44 s, and leaves no backlog. |
| Each round waits for a deferred C2 | Without it, C2 had 796 methods left for the first close, and used 1.9 to 2.7 s in it instead of 0.6. Single runs. |
| **`--cores 1` selects the options for one core** | First close 5.7, 6.1, 5.3 s against 7.2, 7.4, 6.2 s (seed 8203, 45 s after the load, answers not compared). One collector thread and one C2 thread alone gave 6.4, 7.1, 6.4 s. |
| A coordinator warms up on 32 workers, tables with statistics, concurrent clients and cache misses | 730 new methods instead of 1,667. Its first 250 queries cost 1.3 and 1.7 CPU seconds against 1.7 and 2.1. The warm-up needs about 15 s instead of 7. |
| Eleven more statements, for join indexes, grouped joins, shared queries and top-N filters | Not measured alone. They were chosen from the methods that the full close compiled after a warm-up. |

## Together

79840cc1 ran beside itself with these changes, three times, 40 s after the load, with seed 8377. One answer in 100 was compared, and all were right. Cells are seconds.

| Small cluster | Before | After |
|---|---|---|
| Full close: first | 9.0, 10.5, 9.4 | 7.6, 7.8, 6.9 |
| Its p99 | 7.3, 7.9, 6.7 | 5.2, 5.1, 5.1 |
| Third | 6.2, 4.8, 3.8 | 5.3, 3.9, 4.1 |
| `telecom_close.py`: first | 8.7, 10.1, 9.3 | 7.5, 8.8, 8.3 |
| Third | 6.6, 5.5, 5.2 | 5.7, 5.4, 5.4 |
| The full close's load | 13.0, 12.2, 11.3 | 15.9, 14.6, 14.2 |

With the other changes of that hour, a first close 45 s after the load took 7.8 s on 400 workers, against 5.5 to 6.8 s for the later ones, and 7.7 s on 1,000, against 5.7 and 5.1 s. The p99 there was 5.3 s, against 3.9 and 3.4 s. Each is one run.

Two corrections followed those runs:

- **The load was slower where nodes have several cores.** Four workers on 16 cores loaded in 11.7 and 10.9 s instead of 9.7 and 8.6 s, because real drivers have a lowered priority too. Only one-core workers now ignore such threads, and a
  coordinator's warm-up has four clients instead of eight. Two workers on eight shared cores loaded in 6.2 and 6.5 s originally, 7.4 and 7.8 s with the fault, and 6.3 and 6.4 s now. Their first closes took 9.2 and 9.7, 8.2 and 7.7, and 8.8 and 7.7 s.
- **130 of the 1,000 workers went on warming up during the close,** which uses only a fifth of each core there. Each real query postpones the warm-up by 20 ms again. That was not measured.

## Directly after the load

**The target of 1.5 times is missed, and nothing here shortens that close.** A load leaves a worker 3.6 idle seconds of 10, and the compilations of a first close need about 20.

On 24 pinned workers at scale 1 with 3,000 clients and seed 8377, it took 22.4, 14.7 and 15.7 s before, and **20.3, 18.0 and 17.2 s with the changes** but without the two corrections. The host delayed the first two pairs, and the new build always ran second.
Five pinned workers on a shared machine did not repeat that loss: 22.6 and 23.7 s before and 19.9 and 20.3 s after, and with a pause of 7 s, 18.4 and 16.4 s before and 16.7 and 15.4 s after. So a loss of up to a fifth is neither shown nor excluded.

Twelve pinned workers ran the close at scale 0.5 with 3,000 clients and seed 8203, two clusters at a time. Each variant includes the first two changes. The first run of the first two rows also paid for the machine's first page faults.

| Warm-up | First close (s) | A worker's drivers and C2 in the last run |
|---|---|---|
| Before | 25.3, 19.4, 20.8 | 14.9, 4.1 |
| With all idle time | 25.3, 20.1, 20.8 | 15.5, 3.7 |
| A fifth of the rows | 21.9, 19.8, 18.4 | 14.6, 3.4 |
| A thirteenth of the rows | 21.7, 21.2, 19.1 | 15.2, 3.5 |
| The heap is prefaulted first | 20.6, 21.1, 19.9 | 15.0, 4.1 |
| C2 at nice 14 instead of 19 | 20.0, 20.9, 19.2 | 12.9, 5.6 |

[Cached profiles](cold-starts.md#the-ahead-of-time-cache) from a whole warm-up were tried in single runs of six pinned workers on a shared machine.

| | First close (s) | Drivers, against 2.4 warm |
|---|---|---|
| The warm-up | 9.0 | 6.1 |
| The cache | 10.9 | 5.8 |
| Both | 8.6 | 5.6 |
| Both, with a thirteenth of the rows | 7.9 | 4.0 |

The last is the only variant that helps, because the small warm-up initializes the classes and C2 then needs no profiling. It would still take 2.3 times a warm close there. It also needs a training run of 50 s for each build and JDK, and a copy of a JDK module on the boot class path, so it was not adopted.

## Managers

They get no further warm-up. In the first close on 400 workers the leader used 4.5 CPU seconds outside its compilers, against 3.0 warm, and its compilers ran on spare cores.

## Wrong guesses

- **The warm-up uses up the 8 CPU seconds that C2 has before `SCHED_IDLE`, which explains the 24 workers.** Counting only its time beside busy queries gave 10.4 and 14.0 s against 7.4 and 12.7 s, 16 s after the load. It was removed.
- **A load leaves most of a worker's core idle.** It uses two thirds of a new one, half of that in the compilers.
- **The coordinator's first close is slow because of what its warm-up omits.** Covering most of that saved 0.4 of about 3 extra CPU seconds. The rest is recompilation, and planning that later closes find in the cache.
