# One hash index for joins, and less work around it

## Problem and evidence

0.3.0 had two structures for large builds: a ranked bitmap for ids in arrival order, and up to 64 partitioned tables for the rest. The
first cost three dependent cache misses for each probe, and the second copied every probe row into a buffer. Text and composite keys,
which other warehouses use, mostly got the worse case. The roofline is one miss for each row, overlapped with its neighbors'.

Times are worker CPU milliseconds on 8 cores with 4 workers. Templates are those of `full_close.py` at scale 1; the other queries
are from [join-cliffs.md](join-cliffs.md).

## Options

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| `HashedKeyIndex`: tagged buckets, ids in input order (3758bbc8); switched inside one process | 53 retail queries, geometric mean of the ratio to DuckDB | 0.409 | 0.361 |
| | `underpriced_accounts`; `missing_delivery_scans`; `unbilled_consignments` | 1,063; 698; 188 | 884; 634; 161 |
| | `audit_export`; `days_to_pay`; `receivables_aging` | 213; 27.5; 87 | 189; 24.5; 97 |
| `GroupedProbeJoin` (e1fbc5d3); three alternating runs | `receivables_aging` | 105, 101, 98 | 73, 65, 51 |
| | Order headers against the sum of their lines | 70, 57, 56 | 43, 39, 28 |
| | An order model with several grouped inputs | 639, 649, 656 | 365, 380, 308 |
| `PeriodGrid` instead of a binary search | Daily exchange rates | 102 | 37 |
| `MatchCache` (e1fbc5d3) | A rule table with wildcards; DuckDB takes 454 | 13,138, on a loaded machine | 1,780 |
| `RuleFinder`: a bitmap of rules for each value of each column | The same | 1,780 to 2,467 | 337 |
| A left join pads inside the probe batch | Not measured by itself | | |
| The cache also holds filtered, computed and small sharded builds, from their second use | Not measured by itself | | |

## Decision

All are kept, and the two old structures are removed (they are in 130a382). At e1fbc5d3, join code is 16% of the workers' samples in
a warm full close and 12% in month-end. The index is 7%, at 10 to 15 ns for each operation, which is about one miss. Removing all
join code would therefore gain a fifth, not the half that the goal needs. What the large joins still cost is their shuffles.

Not built: buckets that preserve the order of ids, which would help only integer keys in arrival order; a cache of broadcast builds,
whose key would have to name the versions of remote shards.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| Partitioning is needed once a table exceeds the cache. | Loading a batch's buckets in a loop without branches overlaps the misses, and copies nothing. |
| Converting a mask of integers to flags is one vector instruction. | All masks share one method, which boxes them once three classes have called it. That was 12% of the workers' samples in TPC-DS. Masks are now narrowed to bytes first (752ec342). |
