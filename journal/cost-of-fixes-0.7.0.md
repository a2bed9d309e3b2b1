# What the fixes of 0.7.0 cost

0.6.0 (3ea83d57) and 0dbf553f alternated three times on 32 otherwise idle cores. Each turn ran
`bin/benchmark full_close lookup --systems gangway --runs 2 --seed 71013`, and then `bin/feed --rows 3000000 --seconds 6` with 4, 1 and 4 connections on a
new cluster. No answer was wrong, and all totals were exact. The host was contended in the first turn of both, and in the third of 0dbf553f.

| Measure | 0.6.0 | 0dbf553f |
| --- | --- | --- |
| Close, time to finish (s) | 14.8, 11.7 / 8.3, 9.8 / 9.0, 8.1 | 8.9, 10.6 / 8.7, 8.9 / 11.3, 9.3 |
| Close, p99 (s) | 10.3, 7.6 / 5.4, 6.0 / 5.8, 5.1 | 5.7, 6.6 / 5.8, 5.6 / 7.1, 5.8 |
| Median lookup (ms) | 5.6, 6.5 / 6.0, 5.5 / 5.8, 5.4 | 10.4, 7.0 / 10.4, 11.0 / 8.3, 9.3 |
| Feed, first run of 4 connections (thousand rows/s) | 61 / 111 / 108 | 56 / 82 / 88 |
| Feed, 1 connection | 28 / 56 / 50 | 33 / 39 / 41 |
| Feed, second run of 4 connections | 94 / 176 / 152 | 124 / 141 / 159 |

- The close does not differ by more than its runs do.
- A lookup takes about 4 ms longer. The likely cause is the fix of [LK3](bugs/LK3-answered-read-is-failed-in-history.md), which makes a read wait for one more log entry.
- The feed is up to a quarter slower, which the fix of [ML5](bugs/ML5-buffered-upsert-overwrites-later-commit.md) probably causes. It was not run beside a close, and its
  later corrections were not timed here.

The fixes were timed together, so those runs measure neither attribution.

## The causes, and what was won back

### Lookups

One build had a temporary switch between three ways to end a read. It alternated with 0.6.0 three times on 32 idle cores. One pgbench client sent 100 lookups a second, 200 for each cell.

| Median (ms) | |
|---|---|
| 0.6.0 | 4.4 / 4.5 / 3.4 |
| No wait, which reopens LK3 | 4.6 / 4.7 / 4.0 |
| LK3's fix | 6.3 / 6.8 / 6.8 |
| **The report and its barrier in one message** (84faa6cd) | 5.9 / 6.0 / 6.1 |

LK3's fix is thus the whole cause. Its two commands took two log entries, because only one is in flight at a time. **The remaining 1.3 to 2.2 ms are one entry, and stay.** A reply from the leader's memory would save them, but a power loss of
both machines would then record an answered read as failed. Recording a success in advance would be wrong for a read that fails.

The reports also ended every [deferral of commits](control-path-cost.md#managers). That of a team with a queue now waits for the tick while the workers are saturated. In alternating closes of 6,000 queries on 4 cores, the managers made
16,100 / 13,400 / 12,200 / 13,000 writes to their logs against 20,200 / 16,900 / 17,100 / 16,700, and used 19.5 / 16.5 / 14.5 / 14.7 CPU seconds against 22.5 / 18.3 / 19.7 / 14.2. The close's time did not change beyond the noise.

### The feed

These runs alternated likewise, with seed 90211 and 3 million rows, before the change below. All totals were exact.

| Measure | 0.6.0 | 84faa6cd |
|---|---|---|
| One connection (thousand rows/s) | 56 / 43 / 61 | 49 / 49 / 49 |
| Four connections | 164 / 150 / 183 | 147 / 148 / 157 |
| **Four beside a close**, offered 52 | 51.5 / 48.3 / 51.4 | 51.4 / 51.4 / 51.4 |
| Those rows were visible after, at p99 (s) | 1.49 / 2.75 / 1.45 | 1.80 / 1.29 / 1.69 |
| That close (s) | 8.8 / 10.9 / 9.5 | 8.5 / 9.1 / 9.9 |

Beside a close the feed keeps its rate, and its goal of 2 s. Alone it was about a tenth slower. **ML5's snapshot costs no CPU time that a profile shows:** side by side on the same cores, the coordinator had 5% more samples than 0.6.0's, a third
of that for the command tags of request ids, and the workers 2% more. It did cost a log entry, since the commit waited behind the release of the pin.

| Option, alternating on 4 cores | Gain |
|---|---|
| **The release waits for the next command's entry** (14bacd02) | With autocommit, 7,240 / 8,890 / 9,460 rows/s against 6,640 / 8,510 / 9,130. In transactions of 5,000, none beyond the noise. |
| `RowLocator` keeps the bitmap of the previous row's write | None, because a compacted segment mixes its writes. Reverted. |
| A statement's digest hashes one buffer | 2% of the coordinator's samples, for a copy of each parameter. Reverted. |
