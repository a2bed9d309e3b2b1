# The first close at full size

## Questions

One machine has neither a million connections nor hosts that compile, load and shuffle at once.

1. Where does the time of a first and of a warm close go, on 400 and on 1,000 workers? What are the shares of compilation and of opening connections?
2. Which verdicts discard attempts without a fault, and what do large writes and a rolling restart cost a close?
3. What do the changes that follow from the answers gain there?

**On 1,000 workers the first close fell from 30 s to under 8, which is 1.3 to 1.5 times a warm one. No attempt is discarded without a fault any more.** A warm close on 400 workers takes 2.0 to 2.6 times its limit.

## Method

[The scripts](../docs/operations/profiling.md#run-the-full-close-on-many-hosts) ran `full_close.py` at scale 4, with TLS, the query history on and the result cache off. 50 or 125 virtual machines of 8 cores had 8 workers each
(`--cores 1`, 2.5 GiB, not pinned) in ten racks. Five managers had 4 cores each, and 24 coordinators 2. The hypervisor took 4 to 7% of the cores, and up to 40% of single machines. Traffic passes through tunnels that use the same cores.

A tenth of the answers was compared with DuckDB's, but only 32 in the first row below. None was wrong, and no query failed. Three clusters were held for 874 core-hours in all. About 60 of those were lost,
because DuckDB ran out of memory and disk on the client's machine; its answers are now computed beforehand.

**Each row is one start of a cluster, and the builds did not alternate.** Only rows 6 and 7 compare two builds on the same machines.

## Every close

Cells are the time to finish / p99 in seconds. The first close began 45 to 60 s after the load, except in row 1, where the cluster had been idle for 6 minutes.

| | Build and seed | Workers | First | Later closes | Beside large writes | Discarded attempts |
|---|---|---|---|---|---|---|
| 1 | 79840cc1, 81101 | 400 | 9.7 / 7.3 | 8.2 / 5.5, 7.8 / 5.7, 6.3 / 4.1 | 8.0 / 5.4, only the first write overlapped | 241 |
| 2 | The same | 1,000 | **30.2 / 26.8** | 7.7 / 5.8, 6.9 / 4.8 | 6.9 / 4.9, likewise | 303 |
| 3 | Halfway, 81101 | 400 | 7.8 / 5.7 | 6.2 / 4.1, 6.0 / 4.0, 6.8 / 4.4, 5.5 / 3.4 | 6.1 / 3.8 | 0 |
| 4 | The same with `--threads 1024` | 400 | 9.5 / 7.9 | 6.7 / 5.0, 6.7 / 4.7, 6.5 / 4.8, 6.1 / 4.1 | | 0 |
| 5 | 430c3b7a, 81101 | 1,000 | **7.7 / 5.3** | 5.7 / 3.9, 5.1 / 3.4 | | 0 |
| 6 | 0.6.0, 92417 | 400 | 11.2 / 8.7 | 9.0 / 6.1, 7.1 / 4.7, 7.6 / 4.8, 7.7 / 5.2 | 8.2 / 5.7 | 186 |
| 7 | 98138c73, 92417 | 400 | 10.8 / 7.9 | 7.0 / 4.6, 7.2 / 5.4, 6.0 / 3.8, 5.5 / 3.6 | 6.9 / 4.3 | 0 |
| 8 | The same | 1,000 | **7.9 / 4.9** | 5.9 / 4.1, 6.0 / 4.0 | 6.7 / 3.5 | 0 |

Discarded attempts are the coordinators' log lines `Attempt failed`, outside the faults below. Up to 293 tickets of a close still returned an unused grant for a new plan, after a verdict on a slow host.

| Disturbance on 400 workers | Row 3's cluster | Row 7's cluster |
|---|---|---|
| Two, or three, of the ten racks restart in turn, in 90 to 120 s each | 18.8, 6.8, 6.6, 9.4, 6.7, 6.7, 5.6 | 10.0, 7.9, 6.6, 7.3, 8.1, 7.8, 10.5, 8.5, 8.0, 7.5, 7.1; p99 up to 8.2 |
| A machine is cut off, about 2 s into the close | 8.4 / 6.3 | 10.5 / 7.9, directly after the restarts; the verdict took about 1 s |

## The table

[`first-close-at-full-size/`](first-close-at-full-size/) has the full reports. The limit is the warm close's driver time plus 7.1 CPU seconds for each GB sent, on the cores that the hypervisor left. That price is from
[the first run](where-the-time-goes.md#the-table), and was not measured again. Row 8 lacks the samples of two machines.

| | 1,000, first, before | After | 1,000, warm, before | After | 400, first, after | 400, warm, after |
|---|---|---|---|---|---|---|
| Row | 2 | 8 | 2 | 8 | 7 | 7 |
| **Time to finish (s)** | **30.2** | **7.9** | **6.9** | **6.0** | **10.8** | **5.5** |
| **Limit** | 2.1 | 1.8 | 2.1 | 1.8 | 2.7 | 2.7 |
| Drivers' CPU seconds, and GB sent | 2,633, 66 | 1,519, 36 | 1,630, 47 | 1,423, 37 | 1,106, 38 | 853, 28 |
| Machines finish: 50% / 90% / last | 27.9 / 29.9 / 30.0 | 6.5 / 7.0 / 7.7 | 6.1 / 6.2 / 6.8 | 5.4 / 5.5 / 5.6 | 10.0 / 10.2 / 10.4 | 5.2 / 5.3 / 5.3 |
| Queries end: 50% / 90% / last | 21.1 / 27.0 / 30.2 | 3.1 / 5.5 / 7.9 | 3.2 / 5.4 / 6.9 | 2.6 / 4.6 / 6.0 | 4.0 / 7.5 / 10.8 | 2.3 / 4.2 / 5.5 |
| Requests: p50 / p99 | 5.6 / 26.8 | 1.5 / 4.9 | 1.4 / 4.8 | 1.1 / 4.0 | 1.7 / 7.9 | 1.1 / 3.6 |
| Of that, admission wait | 2.0 / 22.9 | 0.5 / 2.9 | 0.5 / 3.4 | 0.3 / 2.8 | 0.7 / 5.5 | 0.4 / 2.5 |
| **% of the cores, until 90% of machines finish** | | | | | | |
| Computing: drivers | 9 | 22 | 26 | 26 | 27 | 40 |
| Computing: compilers | 18 | 18 | 12 | 10 | 22 | 7 |
| Computing: garbage collection | 1 | 2 | 1 | 0 | 1 | 1 |
| Other threads, with the TLS handshakes | **19** | 2 | 3 | 2 | 2 | 2 |
| Sending: I/O threads and system calls | 9 | 9 | 10 | 9 | 11 | 12 |
| The rest, mostly tunnels and kernel threads | 11 | 11 | 13 | 14 | 11 | 14 |
| Taken by the hypervisor | 6 | 5 | 6 | 6 | 5 | 4 |
| Idle | 27 | 31 | 29 | 33 | 21 | 20 |
| GB written to disk | 3.8 | 0.1 | 0.4 | 0.1 | 8.3 | 0 |
| **% of the workers' time:** runnable / waiting for a link or credit / for input | 43 / 9 / 41 | 39 / 2 / 51 | 52 / 1 / 44 | 43 / 2 / 51 | 52 / 4 / 43 | 70 / 1 / 27 |
| CPU seconds of coordinators, and of managers | 332, 109 | 122, 33 | 106, 19 | 90, 23 | 108, 35 | 53, 11 |
| **Why the last were last** | Slower machines, still in handshakes | Machines that compiled twice as long | The largest teams' second giants | The same | Machines that still warmed up | The largest teams' second giants |

## On one machine

[The benchmarks](../docs/benchmarks.md#closes-on-one-machine) have the figures for 32 cores and for 24 pinned workers. Neither gained over 0.6.0. With the default cluster, the second and third closes were slower in all three pairs,
by 1 to 16%. The ranges overlap, and the new build always ran first while the host's contention fell, so a small loss is neither shown nor excluded. Its load on 24 workers was slower too: 13.1, 25.4 and 15.0 s against 12.6, 14.1 and 11.6, on a host that was more contended in two of the pairs.

## The changes

The large runs measure the changes together. Each entry has what was measured of a change alone.

| Change | What it removed on the large clusters |
|---|---|
| [Connections in advance](connections-in-advance.md) | The handshakes' 5,800 CPU seconds in the first close, and three quarters of its packets |
| [An earlier and more complete warm-up](first-close-compilation.md) | With the former, three quarters of the first close's compilation |
| [No verdict on a busy worker](false-verdicts.md) | All discarded attempts |
| [Restarted workers warm up first](restarted-workers.md) | Most of a rolling restart's cost |
| [Fewer tasks](fewer-tasks-on-many-workers.md) | Some of the coordinators' time, and 7% of the reports |
| [The guess of spread columns](spread-guess-during-load.md) | 8 GB of one template on 1,000 workers |
| [The engine](engine-fifth-pass.md) and [aggregate plans](aggregate-plans.md) | 2 to 3% of the drivers' time |

## What stands in the way

1. **Twice the limit on 400 workers is reached only by the fifth close.** Drivers have 40% of the cores, transport 26%, and 20% are idle. No engine method has 4% of the profile. Compilers still take 11% of the third close.
2. **A first close needs finished warm-ups.** In row 7, 65 of 400 had not ended, and 8 GB were written meanwhile, probably by the spreading of hot keys: 1.8 times. Directly after a load, 24 pinned workers gain nothing,
   because the load leaves them 4 idle seconds and compiling needs about 20.
3. **A rolling restart costs up to 1.75 times.** A tenth of the workers is missing, and the two slow closes were the first after a stop. In one of them the hypervisor also took 41% of a machine.
4. **A machine that is cut off costs 1.4 to 1.8 times the time, and 1.6 to 2.1 times the p99,** against the same cluster's median warm close. That is more than the 1.1 that was once measured for 0.6.0, against a close of 10 s.
   About 450 attempts start again, and a shorter close has less room for them. 0.6.0 was not cut off here, so the new verdicts' share is unknown. Nothing repeats only the lost tasks.
5. **1,000 workers are no faster than 400.** Half of their time they wait for input, each runs about 500 tasks at either size, and the coordinators' machines are saturated for the first 3 s.

## Wrong guesses

- **Large writes make a close 2.5 times as long.** That did not repeat with any build, 0.6.0 included. The run that showed it had 81 verdicts.
- **More threads shorten the p99,** since most tickets wait for a worker's capacity. They shortened only the median.
