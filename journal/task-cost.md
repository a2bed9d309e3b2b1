# Find the fixed cost of a task

## Problem and evidence

On 400 workers, a task with almost no rows cost an estimated 2 ms. Its roofline is three messages and two thread wake-ups, an
estimated 0.03 to 0.05 ms.

The test has four workers, 800 rows and 48 clients, which alternate a grouped scan and a join with a dimension. Each query
uses two workers. Figures are the workers' whole CPU time per worker and query, without TLS, from three alternating runs on a
shared machine with a load average of 60 to 110.

| Milliseconds | 0.2.0 | 1ebb8ce |
| --- | --- | --- |
| A worker's first 2,000 queries | 2.8, 3.3, 3.1 | 4.1, 3.7, 4.1 |
| After 27,000 | 0.29, 0.30, 0.32 | 0.36, 0.33, 0.32 |

So the 2 ms are warm-up, not work. Code that runs once per task reaches C2 only after thousands of tasks, and one close gives
a worker a few hundred. The newer engine is larger and warms up more slowly.

Both profiles are flat. Warm, operators have 29% of the samples, the I/O thread 22%, sending 11%, decoding the plan 6% and
creating the operators 5%. Cold, the compilers have 41%, and no other part stands out.

## Options

Each worker of one cluster had other options. CPU seconds in the first and second close at scale 0.1, from one trial:

| Option | First | Second |
| --- | --- | --- |
| Default | 7.7 | 2.5 |
| C1 after 40 calls instead of 200 | 7.7 | 2.2 |
| Less profiling while C2 is busy | 7.4 | 2.5 |
| Scalar loops in place of the Vector API | 6.1 | 3.1 |

None was adopted. A cache of decoded plans was not built, since it could save at most 6%. The remedy is the [warm-up](warm-up.md).

With TLS, two deployed one-core workers and 16 clients, a query that groups one key's row costs the workers these milliseconds in all. The runs were single,
on an 8-core virtual machine, and 171b53c2 had finished its warm-up. It also has another scheduler. The goal of 0.1 ms is missed.

| Queries | 130a382 | 171b53c2 |
| --- | --- | --- |
| The first 400 | 5.45 | 0.85 |
| The next 2,000 | 1.44 | 0.28 |
| The next 20,000 | 0.51 | 0.20 |
| 20,000 more | 0.25 | 0.14 |

## Copies of exchange pages

A page was copied into a frame, a receive buffer and its own array. Frames now refer to their pages, and the write and receive
buffers are reused. Two endpoints in one JVM exchanged 4 GiB in messages of eight 32 KiB pages, in three alternating runs on the shared machine:

| Measure | 0.2.0 | d8a167a and later |
| --- | --- | --- |
| Allocated bytes per sent byte | 3.01 | 1.02 |
| CPU seconds per GiB | 1.11, 1.23, 1.26 | 0.84, 0.96, 1.07 |

## Wrong guess

Class loading and lambda linkage were expected to dominate a cold worker. They were about 8% of its samples in a first close.
