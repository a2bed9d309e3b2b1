# Send fewer bytes through exchanges

## Problem and evidence

On [400 workers](where-the-time-goes.md), six templates send 98% of the bytes, and a byte costs 15 ns of CPU time, of which 7 are TCP, tunnels and TLS. The
optimizer charged 0.7 ns, which is right for a loopback connection. Its price for a stream, 0.2 ms, came from a real network. It therefore spent bytes to save streams, and never spent
CPU time to save bytes.

| Template | What its bytes are, at scale 1 |
|---|---|
| `missing_delivery_scans` | 2.2 million rows of 26 bytes meet 2.4 million keys. 36% of the rows pass the anti join. |
| `underpriced_accounts` | The range filter already leaves only rows that match: 4.30 million are sent, and 4.28 million join. A consignment has two charges, in one shard. |
| `audit_export` | Each task sends up to 25,000 rows of 170 bytes, and one task keeps 25,000 in all. |
| `network_activity` | Two thirds of the rows and most bytes are consignee names, which hardly repeat within a task and a group. |
| `top_consignees` | The same names |
| `depot_transfer_times` | Two ids with 22 random bits each, a time and a code: 17 to 19 bytes for each row |

## Options

The first three rows are from 16 workers on 8 shared cores, with `full_close.py` at scale 1 and seed 55107. A test build switched each change in one running cluster, and claimed
several hosts. The variants alternated 14 times, and the figures are medians of the last 7. Answers were identical. The connections were loopback without TLS or compression, so **the CPU time shows only the
price of a change**. The last column is an estimate at 7 to 15 ns for each byte.

| Change | Template | MB | CPU (ms) | Longest task (ms) | Saved transport (ms) |
|---|---|---|---|---|---|
| A semi or anti join sends keys and shard numbers, and returns the keys that pass | `missing_delivery_scans` | 91.6 to 44.8 | 737 to 765 | 34 to 27 | 330 to 700 |
| Partial sums by id before the shuffle | `underpriced_accounts` | 83.2 to 57.9 | 1,019 to 1,492, in an earlier run of 10 | 26 to 44 | 180 to 380 |
| The same, and the group join merges states | | 83.2 to 58.0 | 1,266 to 1,333 | 32 to 35 | 180 to 380 |
| A bound for the top-N, from samples | `audit_export` | 44.9 to 10.2 | 329 to 359 | 39 to 19 | 240 to 520 |

Of the last 10.2 MB, 5.1 are the result, and most of the rest are hot keys on their way to the join. The bound's gain grows with the tasks: at scale 25 on 400 workers, the plan's estimate falls from 2,808 to 15 MB.

The scheduler's changes cannot be timed on one machine. These are the estimates of plans for 400 workers, whose bytes are about 1.7 times the encoded ones:

| Change | Plan | Before | After |
|---|---|---|---|
| Forwarding pays for its bytes | `depot_transfer_times`, scale 4, idle | 1,968 MB, 9,700 streams | 1,327 MB, 22,300 streams |
| | `underpriced_accounts`, scale 25, idle | 12,718 MB, 25,200 streams | 6,369 MB, 126,200 streams |
| Beyond 10,000 streams, a stage has only long ones | The same two | 22,300 and 126,200 streams | 14,400 and 45,900 streams |
| Long streams stay direct up to 1,024 workers | `depot_transfer_times`, scale 62, 1,000 busy workers | 35,108 MB, 21,900 streams | 17,558 MB, 149,800 streams |
| At most 80 MiB for a consumer's core | `top_consignees`, scale 4 and 25, busy | 3 and 14 consumers, of 230 ms | 8 and 45, of 73 to 86 ms |
| | `underpriced_accounts`, the same | 7 and 48 consumers | 12 and 75, with the partial sums |
| At most two consumers for each hash key | `transit_statistics`, scale 25, idle | 134 consumers for 6 keys | 10 |

**The price is streams.** `ScaleOutTest`'s third of a close on 400 busy workers has 218,000 instead of under 145,000 at scale 4, and 900,000 instead of under 550,000 at scale 25. That is about 45 and 210 more CPU seconds for a close.
On 1,000 workers at scale 62 it has 6.1 instead of under 1.7 million, and nobody has run that.

## Decision

All of them. The optimizer prices the network only if the workers advertise different hosts, so most plans on one machine stay as they were. A run on many hosts in which the exchanges' CPU time rises would reverse the bound on consumers first.

- **The bound of a top-N is exact, and needs no fallback.** Each task sends every s-th key of its sorted rows, so k samples prove that k × s rows do not come later. Taking each task's first n / tasks rows was rejected, because the
  planner does not know the number of tasks, and skewed rows would give no bound. A bound that running tasks share was rejected too: tasks end within milliseconds, and at different times.
- **Keys return by the shard number that the scan emits.** That works for tables with spread keys and for those without a key. A second scan replaces stored rows, so the plan can still be split.
- **Every step is an ordinary stage.** No filter arrives on a side channel, so no task waits for threads that its query does not hold.

On 4 workers, the plans of `telecom_close.py` (17 templates), TPC-H (22) and TPC-DS (84 statements) were compared with and without the key shuffle, the bound and the
[parallel windows](parallel-windows.md). None of them uses one. With the network's price, 9 plans changed, and their CPU times stayed within 5 ms or fell. One sends more: TPC-H 18 now broadcasts 12 MB,
because the 57 rows that it used to shuffle are estimated at 500,000. The price also favors larger broadcasts. On 8 workers with 48 MB of query memory, an anti join then sent 63 instead of 238 MB, but spilled 305 MB
and took twice the CPU time. The optimizer does not know the memory.

## Not built

| Idea | Estimate |
|---|---|
| Bloom filters across exchanges | No gain in this close. They would drop 0.4% of `underpriced_accounts`' rows, and cannot drop the preserved rows of an anti join. A filter for 50 million keys has 60 MB, for each of 140 tasks. |
| Keys only for inner and outer joins | Where few rows match and the keys are too many to broadcast. This close has no such join. |
| Counting the distribution key's values in place, beside other `DISTINCT` arguments | About 3% of `network_activity`'s bytes, and not where that key is spread. The 53 million rows for 45 million scanned are about 43 million names and 10 million other values, so no plan with one exchange sends much less. |
| Fingerprints of the names first, and then only the names that collide | About 9 instead of 26 bytes for each row, which is what compression already gives |
| Differences of ascending ids, and dictionaries that span pages | 3 and 3 of `depot_transfer_times`' 19 bytes. It is now the largest shuffle. |
| Sketches for each shard | They would tell whether an id's rows share a shard. The optimizer assumes so half of the time, and the partial step stops grouping if not. |

## Wrong guesses

- *The joins ship rows that cannot match.* They ship columns that the join does not need, and rows that could have been summed.
- *Fewer rows make the join cheaper.* After the partial sums, the aggregation above the join read states, so it lost the group join, and took 760 instead of 134 ms.
- *The estimated bytes are good enough to bound a consumer.* A partial step counted the NULL columns of all value sets, which made `network_activity` six times too large, and gave it 60 consumers at scale 4.
  Computed arguments make `transit_statistics` 700 times too large, which only the bound by hash keys contains. `incident_search` still gets 18 consumers for 1.3 MB.
