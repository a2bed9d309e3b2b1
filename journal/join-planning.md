# Choose join order, distribution and early aggregation in one search

## Problem and evidence

The cheapest order depends on which joins need an exchange, and the best position of a partial aggregation depends on
both. Calcite's join-order rules know neither shards nor streams.

## Options

Only the last option was built, so this comparison is reasoning, not measurement.

| Option | Assessment |
| --- | --- |
| Calcite's heuristic join order, then add exchanges | May separate two co-located tables |
| Calcite's Volcano planner with distribution traits | Needs its metadata system, and the search time is hard to bound |
| Calcite for predicate pushdown, and our own dynamic programming | Bounded: 10 inputs, 3,100 splits, 4 localities per set |

## Decision

Our own search. Early aggregation cuts the CPU time of `customer_revenue` to 27%, and adds 2 to 11% to that of
`carrier_delays` ([measurements](engine-speed.md#each-lever-alone)). Stage fusion, hot-key shuffles, semi-join reduction
and grouping sets from one aggregation have not been timed one by one.

`c268c1e` compared the constants in `Costs` with profiles. TPC-H at scale factor 3 then used the same CPU time (219 and 220
ms, geometric mean); its wall time fell from 83 to 71 ms, in single runs on a busy machine.

| Work (ns per row) | Model before | Profile | Change |
| --- | --- | --- | --- |
| Reading a row of four columns that a filter rejects | 0.5 | About 3 | 0.4 for each 8 bytes, because a block is copied and verified whole |
| Final aggregation by two strings and two integers | About 35 | About 180 | Up to 20 more for each text key |
| Shuffle of two integers, both sides | 21 | 18 | None |
| Join probe and build | 3 to 15, and 14 to 38 | 4 and 7 for dense keys, over 50 for sparse ones | None: the model lies between them, and does not know the density |

An exchange has at most 32,768 streams. At 1,000 workers a large shuffle join therefore runs on 32 of them. Routing in
two steps, as wide writes already do, would lift that limit at the cost of a second transfer.

## Wrong guesses

From `EXPLAIN` of TPC-H and TPC-DS at scale factor 1 on 4 workers, unless stated.

| Guess | Counter-example | Change |
| --- | --- | --- |
| The column with the fewest values should represent a class of equal columns | H9 joined `lineitem` on `p_partkey` and `ps_suppkey`, which looked independent: 191 rows estimated from 64,000 `partsupp` rows that each match about 7 | The largest table's column represents the class |
| A semi join leaves the estimates of its key alone | H17: 5,880 partial groups from 196 keys, and then 6 joined rows | Joins narrow their key estimates |
| A partial aggregate is useless if the key is estimated to be nearly unique | H13 at scale factor 10 groups by a count: 1,500,000 groups estimated, 46 real, and every row shuffled | The partial step is skipped only for a stored column |
| A function keeps the distinct count of its argument | H22: `substring(c_phone, 1, 2) IN (7 values)` estimated at 1 row after the anti join | A value of a function matches at least 0.5% |
| Aggregating before a join is always safe | `sum(a / b)` would fail for a row that the join drops (found by review) | Only arguments that cannot fail |
| Calcite's rules only move our expressions | `FilterJoinRule` rebuilds equalities with its own `=` when three columns are equal | The bridge converts that operator |

Random queries on tiny tables only ever get gathers. Declaring false statistics for the same tables makes the test reach
the other plans. Its first runs found the last row above, and two wrong answers outside the optimizer: `ROLLUP` over two
aliases of one expression, and a global `DISTINCT` aggregate that emitted no row for filtered-out input.
