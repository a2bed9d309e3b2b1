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

The fixes were timed together, so neither attribution is measured.
