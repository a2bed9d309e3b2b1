# Choose JVM options for a cluster that warms up once

## Problem and evidence

On 16 cores, 0.1.0's four workers used 148 CPU seconds for the first month-end run, 84 for the second and 71 later. Of
the difference, about half was compilation and half was drivers in code that was not yet compiled. In one worker's cold
run, C2 compiled 1,716 methods. On-stack replacement took 13% of its time. Another 13% went to the Vector API's own
methods, which are hot only while the kernels that call them wait in the same queue.

## Workers' compiler options

The machine was shared, so each worker of one cluster had other options and saw the same noise. The cluster had 6 cores.
Cells are one worker's CPU seconds in consecutive runs after a start, each from one trial. The first row of each group
starts another cluster. In the first four groups, a replica choice that has since been fixed gave the worker marked *
about 10% more work.

| Group | Option | Total | Of which C2 |
| --- | --- | --- | --- |
| 1 | Default | 43.8, 19.1 | 8.6, 1.7 |
| | C2 only for the data path * | 40.5, 21.3 | 5.8, 1.2 |
| | `InlineSmallCode=1000` | 40.7, 18.7 | 7.5, 1.3 |
| 2 | Default | 41.0, 19.4 | 8.5, 2.0 |
| | No compact object headers | 39.8, 19.5 | 8.2, 1.8 |
| | G1 * | 44.5, 21.8 | 9.0, 2.2 |
| | No uncommon traps | 47.8, 25.0 | 8.8, 2.0 |
| 3 | Default | 41.2, 19.8 | 8.3, 1.9 |
| | No on-stack replacement | 40.1, 19.6 | 7.0, 2.1 |
| | `LoopMaxUnroll=4`, no unswitching * | 46.8, 25.6 | 8.7, 1.6 |
| 4 | Default | 41.6, 15.8 | 8.4, 1.6 |
| | Ahead-of-time cache with the method profiles of two runs * | 43.7, 18.2 | 7.5, 2.6 |
| | Vector kernels compiled early, and synchronously | 38.3, 15.6 | 8.4, 2.0 |
| 5 | Vector kernels compiled early, and synchronously | 29.3, 17.2 | 5.7, 1.7 |
| | And on-stack replacement only after 2 million iterations | 26.9, 15.3 | 5.1, 1.6 |
| | And no C2 for the Vector API's methods or constructors | 26.7, 16.3 | 4.7, 1.0 |
| | The same, but asynchronously | 25.8, 16.6 | 4.2, 0.9 |
| 6 | Default | 40.3, 18.0, 14.7 | 8.7, 2.2, 1.5 |
| | Vector kernels compiled early | 37.5, 18.7, 15.3 | 8.6, 2.4, 1.2 |
| | And low C2 thresholds, with a queue that drains in idle time | 44.1, 16.9, 14.0 | 10.9, 1.8, 1.3 |

## Collectors, heaps and threads

Two clusters ran at a time on 16 cores each of an otherwise unused virtual machine. Equal configurations differed by up to
15% in wall time, so the table has the CPU seconds that an option can affect, for the first and second run. The client
did not check answers.

| Option | Measure | Without | With |
| --- | --- | --- | --- |
| Transparent huge pages | Workers in the kernel | 15.3, 7.2 | 7.7, 4.5 |
| | Workers' collection | 6.6, 1.8 | 3.6, 1.2 |
| Young generation of 512 MB | Workers' collection | 6.6, 1.8 | 13.8, 12.2 |
| Young generation of 4 GB from the start | Workers' collection | 6.6, 1.8 | 2.2, 1.4 |
| G1 | Workers | 145, 83 | 142, 82 |
| ZGC | Workers | 123, 74 | 140, 95 |
| Shenandoah | Workers | 139, 91 | 178, 107 |
| 4 carriers for a worker's 4 drivers, not 8 | Workers | 145, 83 | 152, 82 |
| A platform thread polls the clients' sockets | Coordinators | 20.6, 10.6 | 18.9, 9.6 |
| | Median lookup (ms) | 4.6 | 4.0 |
| 4 carriers per coordinator, not 16 | Coordinators | 20.6, 10.6 | 18.4, 8.6 |
| 2 carriers per coordinator | Coordinators | 21.8, 11.1 | 18.7, 7.4 |

## Decision

Workers compile vector kernels at a twentieth of the usual counts, delay on-stack replacement, and keep the Vector API's
methods out of C2. Coordinators poll on a platform thread. A local cluster adds huge pages and one carrier per four cores.
The parallel collector and its adaptive sizes stay. Compact headers make no measurable difference in CPU time.

Huge pages have a cost on a virtual machine that returns free memory to its host: each new one must be backed first. There,
a worker's cold run had 7 to 11 s in the kernel instead of 3. Its totals in one trial were 34.5 and 18.5 s, against 33.2
and 20.7 s without them. In another they were 46.4 and 19.1 s, against 43.8 and 19.1 s. Touching 1 GiB took 1.1 to 3.7 s
there, against 0.5 s in small pages. Nodes with the serial collector do not use them.

A cold run still costs the workers about twice as much as a warm one, because four JVMs compile the same engine.

## Collection in the full close

A warm full close at scale 1 spent a sixth of the workers' CPU time copying buffers between survivor spaces, because hundreds of
queries run at once and each holds its hash tables for seconds. Cells are CPU seconds of single warm runs on 8-core virtual
machines, whose speed drifts by up to a factor of 1.5.

| Worker options | Collector | Drivers |
|---|---|---|
| Parallel collector with its defaults | 66, 63 | 304, 309 |
| **`AlwaysTenure` and a fixed young generation of 1 GiB** | 19, 17 | 270, 279 |
| The same with 300 MiB | 43 | 371 |
| `AlwaysTenure` alone | 46 | 372 |
| `-Xms` equal to `-Xmx` | 22 | 264 |
| G1 | 34 | 295 |

The chosen options shortened the close from 61.0 and 60.5 s to 46.9 and 48.9 s. Two collector threads, loops without safepoints and
two carrier threads gained nothing. The options are in `conf/`, so deployed workers have them too.

They have a cost after a start: a worker touches each page of its young generation for the first time. Seven runs of each TPC-H
query after a restart used 18 s of the workers' kernel time against 4 s in 0.2.0, and their geometric mean was 53 ms against 39.
The next fifteen runs used 3 s. `-XX:+AlwaysPreTouch` would move that cost, for the whole initial heap, into every start.

## Page faults in collection pauses

The method is that of the [warm-up](warm-up.md). A worker's live data in a close is 270 to 620 MiB, but the parallel collector grows the old generation
to `-Xmx` before its first full collection. A young pause took 50 ms into used pages and 580 to 790 ms into new ones, on a virtual machine that returns free
memory to its host. A full collection took only 120 to 290 ms. Cells are one worker's collector CPU seconds in four consecutive half closes, with `-Xmx6g`, after a
warm-up that had prefaulted the initial heap.

| Option | Collector | Peak resident memory (MiB), with 900 of mapped segments |
|---|---|---|
| Initial heap of 2.8 GiB, as in 0.3.0 | 9.8, 2.3, 1.9, 1.8 | 6,199 |
| 3 GiB, and a full collection in place of growth (`OldGenerationLimiter`) | 2.4, 2.2, 2.4, 2.4 | 4,352 |
| **The same with 2 GiB** | 3.2, 3.4, 3.1, 2.6 | 3,670 |
| The same with 1.5 GiB | 4.2, 3.0, 3.3, 3.0 | 3,014 |

The workers' totals with 2 and 3 GiB differed by at most 2% warm. Each GiB costs about 3.5 s when it is first touched, which `HeapPrefaulter` moves into the
warm-up and out of the pauses: collection during the load fell from between 3.2 and 5.9 s to between 1.1 and 1.8.

At 171b53c2, in two clusters with the workers' roles swapped and no idle time, a worker's mean total in the first and second full close was 52.6 and 37.0 s with
2 GiB, and 53.9 and 37.1 s with 3.

Other collectors, each beside a worker with the options of 0.3.0:

| Option | A warm worker's total, against that one | Note |
|---|---|---|
| G1 with 1 MiB regions | 62.2 against 52.5 | Its drivers were 12% slower. |
| Adaptive sizes | 64.5 against 52.5 | It shrinks after each full collection, and faults the pages in again. |
| One survivor copy in place of `AlwaysTenure` | 58.2 against 52.5 | |
| ZGC | 39.2 and 35.9 against 33.7 and 34.9 | |

## Compiler options in 0.4.0

One worker's CPU seconds in the first and second half close, without a warm-up. Each "Default" row starts another cluster.

| Option | Total | Of which C2 |
|---|---|---|
| Default | 57.7, 36.8 | 11.2, 2.7 |
| `InlineSmallCode=700` | 55.5, 34.6 | 8.7, 2.0 |
| Higher C2 thresholds | 58.5, 37.5 | 7.4, 2.1 |
| `FreqInlineSize=40`, no recursive inlining, and no inlined streams | 102.3, 77.8 | 7.9, 1.6 |
| Default | 56.5, 32.2 | 12.0, 2.7 |
| `InlineSmallCode=700` | 53.2, 33.5 | 9.7, 2.1 |
| And C2 after 20 batches, not 600 | 54.0, 32.0 | 10.1, 1.8 |
| `InlineSmallCode=1000`, `FreqInlineSize=200` | 68.3, 34.3 | 20.1, 2.8 |
| Default, with faster operators | 31.4, 17.9 | 8.5, 1.6 |
| No C2 for constructors and other code that runs once per task | 31.8, 18.5 | 8.2, 1.1 |
| C1 after 60 calls | 31.5, 18.8 | 8.7, 1.8 |
| Fewer loop optimization passes | 30.9, 18.2 | 7.9, 1.6 |

Only "C2 after 20 batches" was adopted. It costs a close nothing, and took 0.3.0's `features` from 26 statements over twice DuckDB's time to 20.
`InlineSmallCode=700` made drivers 4% faster in one cluster and 7% slower in the other. A list of eight set-up classes and methods that C2 skips saved 2% in the second month-end, over three
clusters; that is within the noise, and any rename would have undone it.

## One configuration

`bin/gangway`, the local cluster and the fault harness each built a command line, and two of them negated collector options from `conf/`. All three now call
`bin/run-node` with one of two profiles. Deployed coordinators thereby got the local compiler limits, and local coordinators and managers got G1. A coordinator with the
parallel collector was no faster than one with G1, if both had huge pages (4.1, 3.8, 3.7 s against 4.2, 3.5, 3.4).

## Wrong guesses

- **JDK 25's cached method profiles remove the warm-up.** They start compilations sooner, but the compiler was already
  saturated. The incubating vector module also disables the archived module graph, and [with it the profiles](cold-starts.md#the-ahead-of-time-cache).
- **The same code compiles the same way in every worker.** In two of four workers, `ReductionLoops.findBounds` stayed
  unvectorized, and their drivers took 24 s instead of 14. Its accumulators were the receivers of `min` and `max`, so C2
  needed a type profile of the Vector API's shared methods. `-XX:-UseTypeProfile` reproduces it: 27,000 ns and 37 KB per
  batch, and 213 ns with the loaded vector as the receiver. `WidthLoops.widenBytes` once allocated 2 GB per worker and run
  in a reinterpretation that is now a cast. A worker with that flag now allocates no vector in a warm month-end run.
  Either fault may have affected single figures above, including those of ZGC and Shenandoah.

## Boxed vectors

Now and then a worker allocated an object for each vector of one kernel, until its restart. [The third pass](engine-third-pass.md) saw it once in `CopyLoops.copyPrefixes`. Later
`HashLoops.loadSlots` allocated 37 GB in one close, beside 28 GB of everything else. Four further starts did not repeat it.

The result of a vector load has no exact class while C2 parses the kernel, so the calls on it follow the type profiles inside the Vector API, which all kernels share. `WidthLoops` uses
byte vectors of four widths, so those profiles depend on which queries came first. A program that first stores vectors of some widths, and then times the loop of `loadSlots`, reproduces it:

| Widths in the profile | Options | Bytes allocated per row | ns per row |
|---|---|---|---|
| One, or three and more | The worker's | 0 | 0.9 to 1.6 |
| Two, in 6 of 8 trials | The worker's | 80 | 44 to 59 |
| Two | `-XX:-UseTypeSpeculation` | 80 | 37 to 49 |
| Two | `-XX:TypeProfileLevel=0` | 80, in 5 of 6 trials | 37 to 46 |
| Two | `-XX:-UseTypeProfile` | 0 | 1.1 to 1.9 |
| Two | **`-XX:-UseBimorphicInlining`** | 0 | 1.1 to 1.7 |

Workers now have the last option (4869ec76), which changes the least. Its cost elsewhere was not measured by itself; all virtual calls together are about 2% of a worker's time in the close.
Coordinators keep the default, since most of their work is not in kernels.
