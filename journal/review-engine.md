# Review of the engine, the physical planner and the kernels

The reviewer, a model, had not written this code. It read the engine's join, aggregate, sort and partition packages, the
changed kernels and string functions, most of `physical`, `cost` and `scheduling`, and `MERGE`. It did not read the window
and accumulator packages, the key indexes, or the JSON and date parsers.

## Wrong answers on large tables

`RandomQueryTest` uses at most 30 rows, so it reaches no runtime bitmap, key slice, partitioned join table or spill file.
`LargeTableTest` draws the type, order, density, range and NULLs of each column from a grammar, interleaves writes, and
compares a checksum of each result with PostgreSQL 18.

| Finding | Outcome |
| --- | --- |
| `UPDATE` shifted stored text that followed a NULL. Three of about 30 rounds showed it. | The storage review had just found the cause. The three seeds pass after its fix, b144c76. |
| `nullif(date, timestamptz)` returned a `timestamptz`; PostgreSQL keeps the first type. | Fixed. It was the only wrong value among 113 expressions over 5,000 rows of edge values. |
| `string_agg` over 500,000 rows failed with 53200 on workers with 32 MB. | A stated limit. |

After that fix, 1,825 queries on 160,000 to 1.5 million rows, on 1, 2, 3 and 34 workers with 48 MB to 1 GB of query memory,
gave no difference. Whether any of them used a two-step shuffle was not checked. Six of the tables also kept PostgreSQL's
checksum through 24 further writes, compaction, backup and restore.

The first version of the grammar found nothing in five rounds. It had no `INSERT`, and never read a whole table back.

Wrong guesses, each refuted by reading or by the grammar: overflow of `maximum - minimum` in key filters, slices and bit
packing; keys that differ only above bit 32; a top-N bound passing to the padded side of a join; a hot build row reaching a
consumer twice in a two-step shuffle.

## A new seed

At d974921, TPC-H, TPC-DS and the sqllogictest sample were all right, but 100,000 random queries from seed 52000 gave two
differences.

| Difference | Cause | Outcome |
| --- | --- | --- |
| XX000 for `flag AND 1 <= flag::integer` | A speed change declared the cast an identity of vectors, and `PredicateNormalizer` took that for an identity of boxed values. | Fixed, with a case in `rewrites.slt`. |
| A timeout for `SELECT 'ab' FROM ... ORDER BY 1 LIMIT 5` over a join of 193 million rows | PostgreSQL drops a constant sort key and stops after five rows. Gangway sorts all rows. | Left. Without `ORDER BY` it takes 0.27 s. |

## Cancelling planning

A statement waited for a planner thread, and then for its plan, without looking at its cancellation.

| Option | Outcome |
| --- | --- |
| The session abandons the planning task | Rejected unbuilt: the task keeps one of at most eight threads, and reads session state that the next statement changes. |
| The task passes the statement's checkpoints, and only the waits poll | Chosen. Checkpoints are at each analyzed expression, Calcite rule, relational node and set of joined inputs. |

The parser copied the operand of `BETWEEN`, so 60 nested tests were analyzed 5 million times before their refusal, in 9.5 s.
The operand is now analyzed once and its size is counted twice: 0.45 s. With a timeout of 1 s, five statements that are slow
to plan (390 tables, 1,500 subqueries, 100,000 disjuncts, 2,048 joined `WITH` references, 16 nested tests) ended after 1.0
to 1.8 s. With 18 nested tests it took 5.8 s, because a pass over one expression has no checkpoint. All are single runs on
an overloaded machine.

## Style

No package of the three modules depends on one above it, and repeated text is limited to boilerplate.

Fixed: four spellings of the test for volatility; two records named `Aggregation`; an unused selection loop; the error for a
ten-digit `format` width. `MERGE` already checked its privileges correctly, and now has a test.

Left:

- Two classes each are named `Buffers`, `Texts` and `QualifiedName`, and the engine's `Texts` overlaps `TextRows`.
- `PartitionBuffer` repeats the routing loop of `PartitionedRows`.
- `CallAnalyzer`, `TableFunctionAnalyzer`, `Selectivity` and `StageScheduler` know some functions by name.
- The cost model prices an indexed range join as a nested loop.
