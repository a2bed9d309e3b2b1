# Keep results on the coordinators, and continue aggregations after appends

## Problem and evidence

Dashboards and rerun reports send the same statements again over tables that have not changed, or have only grown. There were three
targets: a repeat under 5% of the first run's CPU time through any coordinator, a repeated aggregation after an append of 1% under 25%,
and under 2% for a workload without repeats.

All figures are from 4 workers and 2 coordinators on 8 cores of a shared machine with a load average of 50 to 90. None is from a quiet one.

## Options

Only the last was built. The others were rejected by reasoning.

| Where entries live | Assessment |
| --- | --- |
| On workers, by stage plan and segments | One mechanism would serve repeats and appends. But each plan draws its replicas by load, so a repeat seldom gives a worker the same shards, and fixed replicas would give up that balance. A hit would still start a task on each of 400 workers, and a stage after a shuffle has no segments for its key. |
| On each coordinator alone | With 50 coordinators, a report runs up to 50 times. |
| On a home coordinator for each key | Every result crosses the network once more, also those that never repeat: at the 15 ns per byte of [400 workers](where-the-time-goes.md), 30 ms for 2 MB. The copy also races with the client's next statement. |
| On the coordinator that ran it; the key's home knows only who asked | One small request per statement, sent while the ticket is committed. Rows move only for a repeat (4015c8ec). |

## Decision

**The key** is a SHA-256 of the bound stages and the session, written by the codec that sends plans to workers. A new field of a plan node
is therefore in the key without any change. Record patterns stop the build when `BoundPlan`, `StageTemplate` or `SessionValues` grows.
Binding has folded `now()` and `current_user` into constants. A plan in which a call or cast could still read the clock is not cached.

**Versions** are not in the key. An entry has them, and is used only if they equal those of the grant. So a statement has one entry, which
its next version replaces or continues. Managers that have lost commits give out the same catalog versions again, and those that resume
from old disks have no recovery generation. The versions therefore include the managers' epoch, at the price that an election ends all entries.

**Appends** (1f3eb8d3). The tasks of a partial aggregation keep the pages that they send anyway, and add them to their reports. The repeat
gives the scan only the later segments, and sends the old states to one task, which merges them. Sending the states through the
coordinator, as [splits](splits.md) do, would have cost every first run a round trip. A first run returns at most 64 KiB per task plus one
byte per 250 ns of work; a statement that has been seen before returns up to 8 MiB.

**Not built:** an empty resource vector for a ticket whose result is pinned. A hit waits for its full vector and releases it at once. The
managers would have to compare table versions at the grant, which needs its own simulation.

## Each change's gain

One repeat of a 1,000-group aggregation over 21 million rows, alternating between the coordinators, took 2.0 ms of CPU time on all
nodes together, against 102 to 116 ms: 2%. It was 3.1 ms in the first of three rounds. That cost is the ticket and the result's transfer, so
a statement below about 40 ms saves less than 95%.

Workers' CPU milliseconds on 20 million rows, after each of two appends of 1%, in the last of three rounds:

| Aggregation | Whole table | First append | Second append |
| --- | --- | --- | --- |
| No groups | 82 | 4 | 4 |
| 12 groups | 183 | 5 | 6 |
| 1,000 groups | 163 | 4 | 4 |
| 12 groups with `count(DISTINCT)` | 143 | 6 | 5 |
| 15,000 groups | 247 | 237, since the first run kept no states | 28 |

`bin/benchmark dashboard --systems gangway --scale 0.5 --warm-up-clients 1500 --seed 90551` replays 6,000 queries, of which 78% repeat an
earlier one of their team. Each run with the cache starts with an empty one, and follows a run without it. All answers were right.

| Result cache | Time (s) | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- |
| Off | 7.1, 5.3, 4.8 | 1,202, 738, 622 | 4,867, 3,424, 3,097 |
| On | 3.4, 2.8, 2.5 | 469, 299, 145 | 1,657, 1,404, 1,067 |

The trace's arrivals alone span 2 s. A repeat that arrives while its original still runs is computed too, because no statement waits for another.

**Without repeats**, the coordinators spend about 0.3 ms more per statement: 5.2, 4.7 and 4.8 s against 4.4, 4.2 and 4.1 s for a close of
2,000 statements at scale 0.25. The workers' difference is within the noise. That is 3% of that close's CPU time, which misses the target.
It is under 2% for statements that average 15 ms or more, and an estimated 0.6% for the full close at scale 1, which was not measured.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| A run over 1% of the rows can keep the plan's thread counts. | It cost 17 to 30% of the whole run on 10 million rows, and each further driver emitted its own groups. Its tasks are now scaled by their share of the rows. The table above is from a larger table and warmer workers, so it does not isolate that gain. |
| Every plan with a partial aggregation has an exchange after it. | A plan on one worker is fused into one stage. On two workers, the tests that compare answers passed without ever continuing an entry; only the one that counts scanned rows failed. |
| The digest of the table definitions is the main cost of a miss. | The key had 40% of the cache's samples in a profile, but leaving the definitions out (c0d1d313) changed the total only within the noise. |
