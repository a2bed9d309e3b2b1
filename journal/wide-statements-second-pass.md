# Search for cliffs in statements of another schema

## Problem

Gains on the close say little about other schemas. 85 statements over a retail schema, with 1.5 million orders, 4.5 million lines and
2 million events, were compared with DuckDB on one thread. They cover BI tools' SQL, funnels, cohorts, duplicate searches, text parsing and
unusual joins. The figures are the CPU time in ms of all nodes, without the JIT, for one statement at a time on four workers. The workers shared
8 cores of a machine with a load of 20 to 60, so only differences of a factor of two mean anything.

## What changed

| Statement | Before | After | Cause |
|---|---|---|---|
| Duplicates within 10 minutes and 50 euros | 1,797 | 591 | With two bands, the join searched by the one that its syntax favored. `BandChooser` samples both. |
| Within 90 days and 0.50 euros | 3,250 | 513 | The same |
| Within 5% and one day, for each store | 12,847 | 833 | The same |
| `EXISTS` within 10% and one hour | 1,660 | 468 | The same |
| A join on `sku LIKE prefix \|\| '%'` | 545 | 155 | Each pair decoded its pattern, and compiled it if it differed from the previous one. A single literal is now matched in place. |
| A join on `note LIKE '%' \|\| word \|\| '%'` | 2,325 | 580 | The same |

The band is chosen from build rows alone, because a join table can be cached and shared before any probe row is known. An index for each
band, with a choice for each probe row, would be exact, but would need 20 more bytes for each row and band. It was not built.

## What did not

Most statements need between a half and a third of DuckDB's CPU time, or about the same. Their profiles are flat, with no method above 20%.
These needed more than DuckDB:

| Statement | Gangway | DuckDB | Where the time goes |
|---|---|---|---|
| Three `count(DISTINCT)`, one of a `uuid` | 511 | 287 | A shuffle of 2.7 million rows. A `uuid` is hashed and sent as 36 bytes of text. |
| Two percentiles in four groups | 115 | 54 | A partial step that removes no duplicate, and a shuffle of all values |
| `regexp_replace` with a group | 468 | 225 | Half is the automaton, which scans each match again to find its groups |
| A comparison with the customer's average | 194 | 137 | The table is shuffled once as rows and once as partial averages |
| Grouping by 2 million unique URLs | 386 | 304 | A shuffle of 122 MB |
| `IN` on a `uuid` | 35 | 15 | Hashing text |
