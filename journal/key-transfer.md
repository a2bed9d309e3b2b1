# Transfer join keys to every scan that they can restrict

## Problem and evidence

A close selects one store, customer or day, and joins it with tables that carry no such column. In 0.3.0 those tables were read,
shuffled and grouped whole, for three reasons: text keys gave no runtime filter beyond 256 values, no filter crossed an exchange, and
none reached the right side of a left join. A lookup of one customer took 561 ms of CPU, against DuckDB's 227.

Times are worker CPU milliseconds on the retail warehouse of [join-cliffs.md](join-cliffs.md), which also gives the method and the noise.

## Options

| Option | Assessment |
| --- | --- |
| Send Bloom filters from the builds back to the scans of earlier stages | Not built. A scan would wait for a later phase, which breaks the rule that any plan runs with one thread, and each filter must be merged from all workers. |
| Let the planner add a semi join above the scan, with its own evaluation of the selective input | Built (3758bbc8). It is an ordinary join, so it needs no new message, and its runtime filter reaches the zone maps. |

| Change | Query | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| Semi joins chosen by cost, across exchanges and chains of tables | One customer's orders, lines and payments | 561 | 12 | 227 |
| | A dimension left-joined with a fact table | 181 | 24 | |
| Bloom filter and prefix range for text keys | Star join | 219 | 80 | 97 |
| | One store and day | 321 | 77 | 38 |
| A condition on the merged key of a full join applies to both inputs | Filtered reconciliation | 355 | 12 | 13 |
| Bounds across `b.day >= a.day - 3` | Duplicate payments | 269 | 109 | |
| Constraints on derived columns | `billing_variance` of the full close | 37 | 13 | |
| Keys of an expression, such as `upper(reference)` | A day's payments against bank lines | 390 | 94 | 82 |
| Only the range of a period's ids | `underpriced_accounts`: mean of 8 statements, three alternating runs | 1,043, 959, 975 | 847, 783, 757 | |

The first four rows compare 0.3.0 with 3758bbc8, so they include the new [index](join-hash-index.md), which gained 12% in the
geometric mean. Each is listed under the change that altered its plan.

## Decision

The semi join is added where the estimated saving (10 to 50 ns for each operator and row) exceeds the cost of the second evaluation,
the broadcast and a stage. Its keys are exact and go to every worker, so on hundreds of workers it pays only for small fractions.
The range is one row at any cluster size. It helps only if ids follow the time, which the statistics do not tell, so the planner counts
half of its saving. In one statement above it passed 3.27 million of 6 million rows, of which 3.25 million had a match.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| Up to 4,096 text keys should be looked up in the value index. | Three queries went from 148, 166 and 77 to 162, 172 and 56. Reverted. |
| A restricted source costs only the rows that remain. | TPC-H q20 went from 24 to 43 ms elapsed. Half of the scan's work is now counted regardless. |
| Inferred ranges help every input. | On a replicated dimension they made each query's table different, so the cache missed. They are no longer added there. |
| A reference to a `WITH` item is selective only if it is joined directly with a filtered table. | TPC-DS q64 went from 21 to 32 ms elapsed, because its item was stored whole. Chains of joins now count. |
| The range of text ids pays too (1a216f6a). | It removed 71% of a shuffle, but 345 became only 327: finding and testing the bounds costs as much. Removed. |
| Restricting a dimension saves only its own rows. | TPC-DS q2 took 117 against 46 in 0.2.0, because a year no longer reached the sales. Counting the rows that it joins gave 36. |
| Both filters may select the same rows, so the larger estimate is safe. | That holds for two dates, not for a date and a name: TPC-H q20 lost its semi join and took 147 instead of 28. |
| A stored source costs one stage. | It also serializes two branches: TPC-DS q64 had 17 phases instead of 7. It now costs four stages. |
