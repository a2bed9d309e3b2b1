# Remove subqueries without multiplying scans

## Problem and evidence

A worker cannot run a distributed subquery for each row, so every subquery must become a join. Each extra scan adds
threads to the resource vector. In the research, both of Calcite's decorrelators turned the 6 scans of TPC-H Q21 into 19.

## Options

| Option | Extra scans | Coverage |
| --- | --- | --- |
| Calcite's decorrelators | 13 in Q21 | Not tested further |
| General unnesting: always join the distinct outer values into the subquery | At least one per subquery, by construction | All shapes |
| Only pull predicates up | None | Not an aggregate or limit under an inequality, a union, or the padded side of an outer join |
| Pull up, and join the distinct outer values only at an operator that needs them | None for equality correlation; else one per such operator | All shapes |

Only the last was built. `AnalyzerTest.repeatsScanOnlyForDomain` holds its scan counts.

## Decision

The last option, on a small algebra whose columns have statement-wide ids. With Calcite's positional references, every
moved predicate would need renumbering, and a mistake there is a wrong answer, not an error.

Plans are trees, so the distinct outer values and a repeated `WITH` item are computed twice. Ties in limits and
`row_number`, and the input order of floating-point aggregates, are fixed so that both copies agree. That costs a sort.
A stage with several consumers would remove the cost and the refusals of volatile functions.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| Two select items with equal values can share a column id. | `ROLLUP (x, y)` over `SELECT a AS x, a AS y` must null one and keep the other. |
| The row of an empty grouping set can come from a full join on the set index. | It moved all groups to as many workers as there are sets. The join now uses all keys. |
| `random()` in a correlated subquery may be evaluated after decorrelation. | Outer rows with equal keys got the same value, unlike in PostgreSQL. It is now refused. |
| A scalar subquery's select list can be computed directly above its join. | `CASE WHEN ... THEN (SELECT 10 / count(*) ...) END` divided by zero for rows of another branch. |

The first 3,000 random queries showed 62 differences from PostgreSQL: 26 in result types, 19 in rows, 13 refusals of a
subquery in a full join condition, and 4 aggregates assigned to the wrong query level. The row differences that were
examined all came from an aggregate that emitted no row for an empty input.
