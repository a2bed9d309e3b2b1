# Shorten the first close on one-core workers

## Problem and evidence

On 24 pinned one-core workers, a first close directly after the load takes twice as long as the third. The target is 1.3 times. **No option below reaches it, and none was adopted.** [Compiling in idle time](idle-time-compilation.md) later brought it to 1.6.
That entry also shows that these 24 workers skipped the warm-up.

Unless stated otherwise, figures are one worker's CPU seconds from `/proc/PID/task`, at 6b1f2f04 without a warm-up. The cluster had 6 pinned workers and ran the full close at scale 0.3 with 1,000
clients, which gives a worker about the data that it has among 24 at scale 1. The machine was heavily loaded, so the workers of one cluster had different options.
A worker's share of the work varies by 10% and sometimes by far more, so single trials only rank the options. All answers were right.

A `perf` profile of one worker's first close, which took 19 s against 6 s for the third:

| Part | Share |
|---|---|
| C2 | 39% |
| C1 | 10% |
| The kernel clearing new pages, mostly in collections | 8% |
| Interpreter | 7% |

`-XX:+LogCompilation` over a load and three closes shows 8,700 compilations by C1 and 2,600 by C2, which takes 5 ms for each. The log had no times per method, so code size stands in for them.

| C2's 3.4 MB of code | Share |
|---|---|
| First compilations | 87% |
| Recompilations, after about 420 traps | 12% |
| On-stack replacement | 1.4% |
| Methods with at least 5,000 calls, as opposed to long loops | 66% |
| The largest package, `engine.join` | 7% |
| The Vector API kernels, `columnar.simd` | 3% |
| The largest method, `WorkerQuery.advanceTick` | 0.9% |

## Roofline

A third close costs a worker about 10 s at scale 1, so 1.3 times leaves 3 s. The first close's C1 takes 1.7 s of those, and the drivers lose 2 to 4 s in interpreted and profiling code.
Even a free C2 would thus give 1.3 to 1.5 times, and it costs 6 to 7 s more than in the third close. The target needs compilation before the close, as in the [warm-up](warm-up.md), or stored
machine code, which JDK 25 does not have.

## Compiler options

*High* is `-XX:Tier4InvocationThreshold=40000 -XX:Tier4CompileThreshold=60000`, and *medium* is 15,000 and 40,000. The defaults are 5,000 and 15,000. Each group is one cluster.

| Group | Option | Total in closes 1, 2, 3 | C2 in close 1 |
|---|---|---|---|
| 1 | Default | 19.0, 7.7, 6.0 | 7.3 |
| | Default, with the compilation log | 16.0, 8.7, 5.8 | 6.2 |
| | High | 16.3, 6.1, 4.9 | 4.2 |
| | `InlineSmallCode=500`, `MaxInlineLevel=9`, and less inlining in C1 | 16.8, 7.8, 6.6 | 6.1 |
| | C1 only, with scalar loops | 15.4, 11.7, 8.8 | 0 |
| | Huge pages and no trimming for `malloc` | 17.9, 7.9, 6.3 | 7.4 |
| 2 | Default | 17.7, 6.2, 3.4 | 6.8 |
| | High | 15.7, 5.9, 3.8 | 3.9 |
| | Only its invocation threshold | 18.1, 5.9, 5.6 | 5.9 |
| | High, no uncommon traps | 17.6, 6.7, 6.2 | 4.4 |
| | High, fewer loop optimizations (group 4 did not confirm it) | 11.8, 6.7, 4.1 | 2.8 |
| | High, fewer type profiles, no bimorphic inlining or loop safepoints | 15.0, 7.2, 4.0 | 3.8 |
| 3 | Default, recording for the cache | 16.8, 7.4, 5.8 | 6.9 |
| | High | 15.4, 5.2, 5.7 | 4.1 |
| | Thresholds of 40,000 and 300,000 | 15.2, 6.7, 5.4 | 3.4 |
| | Thresholds of 150,000 and 300,000 | 14.0, 6.8, 5.5 | 2.5 |
| | High, no branch profiles in C1 | 14.8, 5.8, 4.5 | 4.4 |
| | High, no tier 2 and little load feedback for C1 | 14.9, 6.0, 5.5 | 4.1 |
| 4 | Default, recording for the cache | 17.4, 6.7, 5.1 | 7.3 |
| | Medium | 16.1, 6.7, 5.1 | 5.3 |
| | Medium, fewer loop optimizations and type profiles, less inlining | 15.4, 6.3, 4.9 | 4.4 |
| | Fewer loop optimizations | 17.1, 7.4, 5.5 | 6.6 |
| | C2's thread at nice 6 | 16.9, 7.2, 5.7 | 6.9 |
| | `Tier4LoadFeedback=1` | 16.7, 7.5, 5.1 | 6.9 |

## High thresholds on 24 workers

Commit 4a8e85c4 has them, with the factors of the vector kernels and of TLS lowered to match, and 63d8e833 removes them. These runs alternated on a quiet 32-core machine, with `--workers 24 --pin-workers`,
scale 1, 3,000 clients, seed 6311 and the warm-up enabled. CPU seconds are sums over the workers, without collection.

| | Default | High |
|---|---|---|
| First close (s) | 28.3, 22.5, 25.8 | 23.1, 22.7, 21.2 |
| Second close (s) | 13.4, 12.6, 13.2 | 12.6, 13.0, 11.9 |
| Third close (s) | 12.2, 13.2, 11.0 | 11.9, 12.7, 11.4 |
| Fourth close (s) | 11.6, 11.4, 10.9 | 11.4, 11.5, 10.8 |
| C2 in the first close | 187, 175, 198 | 107, 107, 101 |
| Other than compilers in the first close | 267, 260, 308 | 340, 334, 316 |
| CPU in the first close | 495, 474, 549 | 488, 482, 456 |
| CPU in the fourth close | 241, 221, 216 | 243, 240, 230 |

The close of 28.3 s was the machine's first, and had 91 s of collection against about 10 in the others.

Means over the workers of the small cluster, half of which had each setting:

| Case | Default | High |
|---|---|---|
| `telecom_close`, first close, five workers of each in two clusters | 17.7 | 16.0 |
| Its fourth close | 5.6 | 5.4 |
| Full close, each of closes 8 to 10 | 3.6 | 3.8 |
| First close after 75 s of an unfinished warm-up | 9.1 | 9.0 |
| Two workers of three cores, in two clusters: first close | 23.2 | 21.3 |
| Their fifth close | 9.9 | 9.4 |

## The ahead-of-time cache

**With `--add-modules=jdk.incubator.vector`, the cache holds no method profiles.** `-Xlog:aot` reports `archivedBootLayer not available, disabling full module graph` and `MethodTrainingData = 0`.
The [earlier trial](jvm-options.md#wrong-guesses) therefore probably measured cached classes alone.

The profiles are stored if the module's classes are on `-Xbootclasspath/a` instead: 9,863 methods in a cache of 51 MB. That needs `--add-exports` for `jdk.internal.vm.vector` and four other
internal packages, and the experimental flags `EnableVectorSupport`, `EnableVectorReboxing` and `EnableVectorAggressiveReboxing`. Without those flags a close took 170 s.
`--add-opens`, compact headers and the parallel collector are no obstacle. The training run was a load and two full closes, the best case for that workload.

| Workload | Option | Total in closes 1, 2, 3 | C2 in close 1 |
|---|---|---|---|
| Full close | No cache | 18.2, 6.7, 5.6 | 7.2 |
| | Cached classes, `-XX:-AOTReplayTraining` | 17.9, 6.8, 5.3 | 7.4 |
| | Classes and profiles, two workers | 19.2, 5.7, 4.3 and 17.7, 5.5, 4.2 | 10.0 and 9.1 |
| | The same with high thresholds | 17.1, 5.6, 4.8 and 17.1, 5.8, 4.3 | 7.6 and 7.5 |
| `telecom_close` | No cache | 18.6, 8.5, 5.9 and 19.0, 7.7, 5.8 | 6.1 and 6.2 |
| | Classes and profiles from the full close | 19.7, 7.7, 5.2 and 19.0, 7.1, 4.7 | 8.4 and 7.8 |

The profiles move the later closes' compilations into the first. It gains nothing, while the second and third use 9 to 24% less CPU time, on other SQL too.

## Decision

The options stay. High thresholds shortened the first close in two of three pairs and saved 6% of its CPU time, but warm one-core workers then used 5 to 7% more.
The cache does not shorten the first close, and would need a training run and a copy of a JDK module.

Not tried: the cached profiles together with the warm-up. The warm-up leaves 3.5 to 4.5 s of C2 for the first close, and the profiles might move that into idle time.

## Wrong guesses

- **A few huge methods, recompilations or the Vector API take the compiler's time.** It is spread over thousands of first compilations.
- **A method that C2 skips costs little.** It stays in C1's profiling code, and the drivers lost two thirds of what C2 saved.
- **Workers of one cluster make a fair comparison.** There, high thresholds saved up to 19% of a first close. Whole clusters showed 6%.
