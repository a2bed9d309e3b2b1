# Cut the CPU time that month-end spends outside operators

## Problem and evidence

Month-end (scale 1, 3,000 clients, 4 workers, 2 coordinators, 3 managers, `taskset` to 16 cores) used about twice as much
CPU time on the first replay after a start as on later ones. The profiles of coordinators and managers were flat, except
that the C2 compiler had 56% of a cold coordinator's samples.

The machine was shared, with a load average of 100 to 600 on 32 cores, so wall time meant nothing and CPU time was
inflated by cache contention. Figures are CPU seconds from single runs. Differences under 10% are noise.

## Compilers of managers and coordinators

Three consecutive replays of a light trace: all 4,200 narrow queries and 446 of the others. Sums over a role's processes.

| Option | Managers | Coordinators |
| --- | --- | --- |
| Default tiered compilation | 13.9, 5.0, 1.7 | 48.6, 20.5, 14.7 |
| C2 thresholds 10 to 40 times as high | 6.6, 2.5, 2.1 | 30.3, 17.2, 16.8 |
| C1 only | **4.8, 2.4, 1.4** | 18.2, 8.3, 8.3 |
| C2 only for per-row code, low threshold, generated record accessors | | **24.8, 8.2, 7.5** |
| C1 only, generated record accessors | 4.0, 1.6, 1.3 | |

Coordinators keep C2 for per-row code, because they parse `COPY` input and format results: loading 20.8 million rows took
18.6 and 17.1 s of their time before, and 17.7 and 19.4 s after. Fully compiled, they would save about 0.3 to 0.4 ms per query, so 48 s of
compilation pays off after an estimated 100,000 queries or more. The limits therefore apply only to a local cluster, where
the compiler takes cores from workers.

## Compiler and heap of workers

Each worker of one cluster had other options, so that they saw the same noise. First and second replay of the full trace,
for one worker. Each "Default" row starts another cluster. The workers' shares of the work differed by up to 15%.

| Option | Total | Of which C2 |
| --- | --- | --- |
| Default, with a profiler during the first replay | 62.2, 24.4 | 18.7, 4.2 |
| `FreqInlineSize=70`, `InlineSmallCode=800`, `MaxInlineLevel=6` | 46.8, 22.3 | 8.7, 1.0 |
| C2 only for the data path, without constructors | 52.5, 24.3 | 13.0, 2.6 |
| C2 thresholds 7 to 10 times as high | 47.8, 22.9 | 9.7, 1.6 |
| Default | 54.9, 26.6 | 15.7, 4.0 |
| `FreqInlineSize=70` | **47.4, 24.7** | 9.4, 1.9 |
| The same with transparent huge pages | 50.3, 23.7 | 8.9, 1.6 |

## The compiler options together, on a machine without other users

Two clusters ran at a time, on 16 cores each, with 8 drivers per worker and a JDBC client that did not check answers.

| Options | Makespan of three replays (s) | CPU of the first (s) | Then a four-key lookup, median of 500 (ms) |
| --- | --- | --- | --- |
| Default | 16.6, 9.5, 7.8 | 270 | 2.4 |
| Chosen | 12.0, 8.1, 7.8 | 194 | 2.6 |
| Chosen, as the first cluster after boot | 18.1, 8.4, 8.4 | 273 | 3.5 |

The first cluster after boot spent 91 s in the kernel instead of 22 s, probably because the host had yet to back the guest's
memory. Each worker allocates about 15 GB per replay and grows to 4.4 GB, so less allocation in operators is the remedy.

## Changes whose own gain is within the noise

- **Generated record accessors.** Reflective field reads were 5 to 6% of a coordinator's samples outside the compiler.
- **A semaphore in place of `Object.wait` for a session.** It removes one wake-up per query. It was not timed alone.
- **Eight digits per word, and short doubles without allocation.** Sending the 4 million rows of `shipments` took the
  coordinator 4.8, 3.1 and 4.3 s before, and 4.7, 3.5 and 2.9 s with this change and the compiler options. Dates and
  timestamps are still a quarter of it.

## Wrong guesses

- **Raising C2's thresholds is a gentler form of switching it off.** Methods then stay in the profiling tier, which took
  twice the time of plain C1 code (13.3 against 6.8 s on the coordinators' carrier threads). An excluded method leaves
  that tier only at C2's threshold, so the threshold has to be lowered.
- **Less inlining is always safe for batch code.** With `MaxInlineLevel=6` and `InlineSmallCode=800`, the Vector API's
  conversions allocated their vectors: 8 GB per worker and replay.
- **A small young generation keeps allocation in the cache.** With 600 MB in place of 3.3 GB, drivers gained at most 5%,
  and collection grew from 0.3 to 8 s per worker, because the hash tables of interleaved queries were promoted.
- **Coordinators waste much time on idle carriers.** Four carriers in place of 16 saved 1 s each, under 1% of a replay,
  and would limit parallel `COPY`. Platform threads as socket pollers saved nothing measurable.
- **Time slices of 2 ms evict the caches.** Slices of 16 ms saved 4% of the drivers' time, which is within the noise.

## Version 0.2.0 against 0.1.0

d0da908 and b6c3193 alternated three times on 16 cores of an otherwise unused virtual machine, with seed 8233. Each round
restarted a loaded cluster and replayed a warm-up trace, then the trace twice. The second of these three runs used the
reference replay client, and all its answers were right. The other rows are from a JDBC client that did not check answers.
b6c3193 also has faster operators, so this is the sum of all changes. [JVM options](jvm-options.md) and
[driver scheduling](driver-scheduling.md) have the single ones.

| Measure | d0da908 | b6c3193 |
| --- | --- | --- |
| First run: time to finish (s) | 11.9, 10.8, 11.1 | 8.6, 8.8, 8.1 |
| Second run: time to finish (s) | 7.08, 6.28, 6.20 | 5.09, 5.61, 5.40 |
| Second run: p99 (s) | 4.82, 4.19, 3.95 | 3.12, 3.40, 3.24 |
| Second run: narrow p99 (s) | 4.54, 4.02, 3.85 | 2.91, 3.17, 3.00 |
| Third run: time to finish (s) | 5.53, 5.46, 5.37 | 4.45, 4.81, 4.63 |
| Third run: p99 (s) | 3.54, 3.43, 3.30 | 2.55, 2.66, 2.62 |
| Four-key lookup, median of 300 (ms) | 3.21, 4.08, 3.94 | 2.89, 3.13, 3.62 |

CPU seconds, as medians of the three rounds:

| Process or threads | First run, d0da908 | First run, b6c3193 | Third run, d0da908 | Third run, b6c3193 |
| --- | --- | --- | --- | --- |
| Client | 6.7 | 6.5 | 3.4 | 3.7 |
| Coordinators | 19.1 | 14.7 | 8.4 | 6.4 |
| Managers | 6.0 | 5.7 | 3.1 | 3.1 |
| Workers | 139.9 | 102.1 | 67.7 | 56.9 |
| Of which drivers | 89.9 | 67.2 | 61.1 | 51.5 |
| Of which I/O threads | 5.6 | 4.2 | 3.4 | 2.6 |
| Of which collection | 6.6 | 2.9 | 0.9 | 0.5 |
| The workers' rest, mostly compilers | 37.8 | 27.8 | 2.3 | 2.3 |

Shares of the samples in a warm run, on 6 cores of a shared machine:

| Process | Profile |
| --- | --- |
| Worker | Operators 68%, receiving 7%, collection 6%, compilers 6%, sending 5%, scheduler and wake-ups 4%, task set-up 2%, plan decoding 1% |
| Coordinator | Node I/O 14%, client I/O 13%, wake-ups 12%, connecting (before the clock starts) 11%, commands to managers 9%, binding 7%, session 7%, start messages 7%, query events 5%, parsing and plan cache 5%, stage scheduling 4% |
| Manager | State machine 23%, log writes and fsync 23%, codec 12%; the rest is MicroRaft, sockets and wake-ups |

A query costs the coordinators 1.1 ms and each manager 0.2 ms. That is far above the 20 µs of [planning](plan-cache.md) in
a hot loop. The profiles are flat, and their top Java frames are call stubs, which suggests cache misses after each wake-up.
A minimum of 8 ms between log entries, or between a coordinator's bursts of commands, left the managers at 4.3 and 4.4 s
against 4.0 s, because one entry in flight already batches them.

### The lookup misses 3 ms

One of three runs met the goal. A lookup passes about 13 thread wake-ups and one round of fsync, and uses 4 to 5 ms of CPU
time over all processes, without compilers, part of it in parallel or after the reply. The fastest tenth of `fdatasync` calls took 0.75 ms on
the shared machine, so the roofline is an estimated 1.5 ms. Polling on a platform thread removed one wake-up. `O_DIRECT`
with `O_DSYNC` was 0.1 to 0.3 ms faster in isolation, and was not built. Three hand-overs inside the coordinator remain:
to the control thread, and to the query's event thread for the grant and for the end.

### Two cores

b6c3193 with the heaps of a 24 GiB machine, on two cores of the shared machine, with the reference client on the same cores.
One run: the start took 14 s, the load 55 s, and month-end 82 s and then 54 s, with a p99 of 64 and 38 s. All answers were
right, no node logged a warning, and the nodes' resident memory was 11 GiB.

In the second run, workers used 71 CPU seconds, coordinators 18 and managers 13. Managers take four times as much as on 16
cores, probably because commands arrive too slowly to share commits. Sharing them would need delays of 20 ms or more,
which every lookup under load would pay, so this was left.

## Version 0.4.0

The aim was to halve the CPU time of coordinators and managers. The method is that of the [warm-up](warm-up.md), which covers their first close.

### Managers

In a full close, commands arrive too slowly to share commits, and three managers used 22 to 26 s beside the workers' 350. A release then admits a query that
waits hundreds of milliseconds for a core, so a few more in the leader cost nothing.

| Half close | Managers | Workers | Time to finish (s) |
| --- | --- | --- | --- |
| An entry as soon as possible | 10.5, 8.8 | 150, 132 | 22.7, 19.9 |
| At least 20 ms between entries, alternating with the above | 5.2, 5.3 | 139, 138 | 20.2, 20.4 |
| `CommitDeferral` from 8 grants per core | 9.3, 10.6 | 132, 143 | 19.9, 21.8 |
| **From 3 grants per core**, with a profiler | 5.8 | 149 | 22.0 |

A fixed interval would delay an idle team's lookups, so `CommitDeferral` holds only releases, and submissions that would queue anyway. Its first threshold
was a wrong guess: a close has 60 to 150 running tickets on 16 driver cores, not hundreds.

### Coordinators miss the aim

A lookup costs a coordinator 0.9 ms in a tight loop, and a query of a warm close 1.2 to 5 ms, depending on the host's load. Kernel scheduling and wake-ups are 11 to 20% of that.
The rest is flat: binding 8%, codecs 6%, stage scheduling 3%, lexing and the plan cache 2%. Misses of the plan cache are 5 to 8% of a first close and nearly
nothing afterwards, so the analyzer and optimizer were left alone. The top frames are call stubs, which suggests that the workers evict the code between two queries.

| Option, on one of two coordinators | First month-end | Later ones | Adopted |
| --- | --- | --- | --- |
| C2 for everything | 22.2 against 13.9 | +13%, -16%, -12%, -20%, -21% | No: it pays off after about 13 closes |
| C2 also for codecs, the lexer, lists, type switches and record methods | 14.1 against 12.5 | -8%, 0%, -7%, -10% | Yes |
| Transparent huge pages | No difference | -8%, -4%, 0% | Yes |
| No customized method handles (half close) | 20.5 against 19.3 | -1%, -1% | No |
| Reflection in place of generated record accessors (half close) | +21%, and -2% with the roles swapped | +1% to +8% | Yes, in 7c19fccb |

The coordinator that had received the load was usually 5 to 15% cheaper in the first close, which explains most of that column. The generated accessors saved
0.5% of a close's CPU time for 120 lines of bytecode generation, so they were deleted. Moving the body of the I/O loop, which was never compiled, into a method removed a frame with
1.5% of the samples. `FreqInlineSize=70` now applies to coordinators too; their compilers took 8.5 s in a first close of 1,000 clients before, and 4.5 s for 2,000 after.

### Single statements

`bin/benchmark lookup features --feature-rows 10000 --feature-clients jdbc`, at d00b2d0b, alternating on 8 cores. This is the sum of all changes.

| Milliseconds | d00b2d0b | 0.2.0 | DuckDB |
| --- | --- | --- | --- |
| Median lookup | 5.1, 4.2, 4.1 | 5.4, 6.0, 6.2 | |
| Geometric mean of 81 statements | 15.8, 10.9, 8.6 | 27.8, 23.1, 17.4 | 3.7, 3.8, 4.7 |

Managers have no warm-up. Compiling their methods after 16 calls took the first 300 lookups from 8.0 to 7.3 ms in one pair of clusters, which is within the noise.

`TaskRunner.createReport` was suspected of 4% of a worker's time in month-end. A profiler without safepoint bias gives it 0.07%.
