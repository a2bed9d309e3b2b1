# Evaluate a query once for all of its uses

## Problem and evidence

A plan was a tree, so a `WITH` item with two references, or the outer query of a correlated subquery, ran twice. Extra sort keys
were meant to make both runs agree. They missed window frames with peers: a `LATERAL` subquery over `weight / sum(weight) OVER ()`
returned a varying part of its 200,000 rows, often none, because the two sums were rounded differently. An item that called
`random()` was refused. Three templates of the full close also computed an expensive item twice.

All times are worker CPU milliseconds from `gangway.tickets`, on `full_close.py` at scale 1 with 4 workers on 4 cores. The
machine was shared, with a load average between 12 and 90 on 32 cores. Repeated measurements of one build differed by up to 40%,
so only factors mean anything, except where a row says that the variants alternated.

## Options

| Option | Assessment |
| --- | --- |
| Break more ties | Not built. Every order-dependent function needs its own rule and a sort, and volatile functions stay refused. |
| One stage with several output exchanges | Not built. Two consumers that meet in a join read at different times, so one stream must be buffered anyway. Each consumer pays a shuffle, and every user of stream ids changes. |
| Store the rows on the workers that computed them, and read them in later phases | Built (427fb0d). |

## Decision

The last. A worker starts a phase only after its earlier ones, so readers need no synchronization, and storing never waits:
there is no deadlock at any thread limit. Readers keep the producer's partitioning, so a self-join on the group key moves no
row. The costs: no pipelining, the rows stay until the query ends, and a reader cannot share a stage with a sharded table.

A correlated item is first decorrelated for all outer values, and its references then filter it. An item that reads a
recursion's work table is stored once per iteration.

| Template | Two evaluations | Shared | Note |
| --- | --- | --- | --- |
| `underpriced_accounts` | 3,696 | 1,497 | Rows were also sorted by key between the two measurements |
| `revenue_concentration` | 242 | 58 | Likewise |
| `billing_variance` | 66 | 47 | 30 once `b.month = a.month - interval '1 month'` passed its constant on |

Templates that the change does not touch fell by 15 to 65% between those two measurements, so the gain of sharing itself is
better read from the plans: it removes one of two equal evaluations, which was 45% of `underpriced_accounts`.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| A grouped item is always worth sharing, given the disjunction of its references' filters. | TPC-DS q59 went from 136 to 270 ms. Each reference selects one year by a join, and a runtime filter cannot reach a stored result. An item is now shared for speed only if one reference needs all of its groups. |
| Every statistical aggregate forces sharing. | TPC-DS q39 took twice as long as in 0.2.0. The variance of numerics is exact, so its evaluations agree. |
| A correlated shared query can stay in the tree while the rest is decorrelated. | Its domain holds a copy of the outer scan, which defines the outer column ids again, so real references to them no longer looked free. A leaf stands in for it until the rewrite ends. |
