# Compile the engine before the first close

## Problem and evidence

In 0.3.0 the first close after a start took 1.35 to 1.6 times as long as a warm one on one machine, and 2.3 times on 400 workers.
Unless stated otherwise, figures are CPU seconds from single runs of a default local cluster on an 8-core virtual machine, at scale 1. Its speed
drifts by a factor of 2, so options were compared between the nodes of one cluster. A *half close* is 1,500 clients of the full close, sent by a
client that did not check answers.

| Full close, 130a382 | First | Third |
| --- | --- | --- |
| Workers | 442 | 359 |
| Of which compilers | 90 | 8 |
| Coordinators | 63 | 33 |
| Managers | 31 | 26 |

Both runs had a profiler attached. In a cold worker the Vector API had 3% of the samples, and class loading and linking 0.5%. The compilers' time is
flat: no method had 4% of it. The other cost is the [first touch of the heap](jvm-options.md#page-faults-in-collection-pauses).

## Options

[Compiler options](jvm-options.md#compiler-options-in-040) move time between the compiler and the drivers, and the JDK's cached profiles
[did not help](jvm-options.md#wrong-guesses). What remains is to do the same work earlier, while the CPUs are idle.

| Design | Verdict |
| --- | --- |
| A system team sends real queries | It would warm up managers too, but users would see its tickets, tables and reserved threads. Not built. |
| Each node runs a whole private cluster | Every JVM would compile all three roles. Not built. |
| Workers plan their own statements | The planner would join the worker's class path. Not built. |
| **A coordinator plans, and each worker runs the plans on two temporary workers** | Built in babc33ed. They are ordinary `WorkerNode`s, so exchanges, TLS and storage are included, and the real ledger is not involved. |

| 1,000 clients of the full close, CPU per worker | First | Second |
| --- | --- | --- |
| No warm-up | 52.1, 55.1 | 31.8, 32.7 |
| 3 rounds | 44.1 | 31.7 |
| 10 rounds | 44.8 | 29.6 |

Profiles from synthetic data did not make the warm code slower. Later rounds now mostly run the plans over no files,
so that code that runs once per task gets its thousands of calls cheaply; that was not measured by itself.

A coordinator at first only planned the statements. Its first half close then cost 14 to 17 s, against 17 without a warm-up and 7 warm, because
planning is only a fifth of a query's path. It now sends them through a socket to a temporary coordinator with a fake manager and fake workers. Its first
month-end cost 4.4 and 4.8 s against 3.6 warm; without a warm-up, in the next cluster, it was 7.3 and 8.4 against 3.4 to 3.8.

## Results

Month-end on 16 idle cores, seed 48211, three rounds alternating with 0.2.0. All answers were right. Cells are seconds to finish.

| | First close | Second close |
| --- | --- | --- |
| 0.2.0 | 8.21, 7.20, 7.34 | 5.51, 5.05, 5.33 |
| a10e2cb1, directly after the load | 7.81, 7.02, 7.00 | 5.98, 5.35, 5.32 |
| a10e2cb1, 20 s after the load | 6.24, 5.82, 5.52 | 5.30, 4.84, 5.19 |

With idle time the ratio is 1.06 to 1.20. Without it, it is 1.31: a load and a close leave the warm-up only a few seconds. On 8 cores, 171b53c2
finished three full closes in 28.1, 28.5 and 25.0 s after 50 idle seconds. Directly after a load, month-end took 17.2 and 10.4 s with the warm-up enabled, and
18.7 and 10.2 s without it (b3356fe4); both loads took 12.9 s.

After a whole warm-up, a worker's C2 still takes 6 s in the first half close, against 11 without one and 1 to 2 later. Of that, 36% recompiles methods whose
profile changed, 47% is methods that the warm-up left in C1, and 18% is methods that it never reached.

## Decision

Warm up by default, and only in idle time. A warm-up takes about three times the CPU time that it saves, so forcing it during a load would
only move time out of the close and add to the total. It is off where workers share cores, and in the test suite.

## Wrong guesses

- **Any idle moment is free.** At first the warm-up resumed 100 ms after the last query. Between two closes it then began its most expensive part, and its
  compilations ran on into the second close; see the middle row above. Each real query now postpones it by 20 ms (b3356fe4).
- **Generating the tables is slow because of boxed functions.** Integer arithmetic in place of `random()` and `^` took it from 12.4 to 10.6 s, JVM start included.
  Half of it is compilation.
