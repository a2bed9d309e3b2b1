# Join on sparse ids, text and validity periods

## Problem and evidence

The join was tuned on dense integers. The full close has 64-bit ids with random low bits, text account numbers, and dimensions
with validity periods whose end is NULL. In `EXPLAIN ANALYZE`, those joins were the largest operator of `haulier_accruals`,
`billing_cube`, `days_to_pay` and `receivables_aging`.

All times are worker CPU milliseconds from `gangway.tickets`, on `full_close.py` at scale 1 with 4 workers on 4 cores. The
machine was shared, with a load average between 12 and 90 on 32 cores. Repeated measurements of one build differed by up to 40%,
so only factors mean anything, except where a row says that the variants alternated.

## Options

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Rank sparse ids in a bitmap of their scaled-down range (69da60e) | `unbilled_consignments` | 334 | 244 |
| | `receivables_aging` | 119 | 87 |
| | `underpriced_accounts`, at three times the load | 1,497 | 2,108 |
| Binary search of disjoint periods, for a whole batch in lockstep (69da60e) | 6 million rows against daily rates, alternating: closed end, `IS NULL OR`, `coalesce` | An open end took about 30 times as long | 41 to 68, 41 to 56, 64 to 71 |
| Short text as words in that index (ae291fb) | `OperatorBenchmark`, text self-join, ns per row at 1 and 5 million rows, of which 125 make the input | 289, 296 | 221 to 301, 248 to 316 |
| Accumulate by build position | 5 million lines grouped by 2.6 million consignments, alternating | 2,187 to 2,379 | 1,447 to 1,558 |
| Look up a run of equal keys once | ns per probe at a mean run of 16: 2,000 sparse keys; 20,000 sparse keys; 20,000 text keys | 4.4; 2.0; 15.0 | 1.9; 1.6; 4.4 |
| Cache the tables of replicated dimensions (1d0190c) | One contract against 80,000 versions, hits and misses alternating | 11.9 to 17.6 | 7.1 to 11.1 |
| Constants for a single build row, rounded to the column's scale | `amount > (SELECT avg(amount) ...)` on 6 million rows | 497 | 56 |
| Keep storage's dictionaries on the build side | Not measured by itself | | |

## Decision

All were kept; [join-hash-index.md](join-hash-index.md) later replaced the ranked index and the partitioned tables. The gain of text as words is within the noise for a key of one column. It stays because a composite key such as
(account, invoice id) then needs no string table, which was a quarter of the profile of `receivables_aging`.

A probe in cache costs 2 ns. What remains in the large joins is memory latency: three dependent reads (bitmap, key, payload),
and each source sweeps the table separately. The shuffles of the two largest templates still copy every text value three times,
and a runtime filter still does not cross an exchange, except as a semi join that the planner adds.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| The ordered index also beats partitioning for random keys. | 73 to 77 and 113 to 116 ns per row at 1 and 5 million rows, against 60 and 103. A large build side now uses it only if its first rows cover a narrow range. |
| Grouping by build position is enough, with the ordinary aggregation (ae291fb). | 1,669 to 2,032 against 1,792 to 1,938. The profile still showed every row hashed and partitioned. The position now indexes the accumulators. |
| Runtime filters should list up to 256 integers, for the value index. | On a column without that index, TPC-H q17 went from 40 to 152 ms. The limit is 32 again. |
| They should list up to 2,048 strings. | Translating the list for each dictionary was 30% of `inactive_accounts`. The limit is 256. |
| Text as words is right for every probe. | With a dictionary that many rows share, it took 12 to 15 ns where the string table's cache of entries took under 1. `DictionaryFinder` restores that cache. |
| The least and greatest key of a batch tell what to prefetch. | 3% of the rows arrive up to 60 days late and widen the range. The bounds now come from a trimmed sample; that change was not measured by itself. |
