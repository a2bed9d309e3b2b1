# Review of the planner and the expression module

The reviewer, a model, had not written this code. It read the `syntax` (query and write parsers), `analysis`, `algebra`,
`relational`, `rewrite` and `scan` packages and about half of `expression`. It did not review `physical`, `cost` or
`scheduling`. Comparisons are with PostgreSQL 18 in the built-in `C.UTF-8` locale.

## Wrong answers found

| Fault | Cause | Test |
| --- | --- | --- |
| `ON a.k = b.k AND a.j = b.k AND a.x = a.x` kept rows whose `x` is NULL | Calcite's `FilterJoinRule.inferJoinEqualConditions` rebuilds equalities from sets of columns, and a set of one gives none. Equalities are now opaque to Calcite. | `rewrites.slt` |
| `corr(random(), random())` was 1, and two aggregates of `random()` read the same values | Equal aggregate operands shared a column | `rewrites.slt` |
| A table created from `CASE WHEN c THEN amount END` rounded later rows; `char(n) UNION NULL` lost its padding | Two different rules for a NULL alternative | `rewrites.slt` |
| A correlated subquery confused `1 month` with `30 days` | Its domain held one of several equal values. It now also groups by their text. | `equal_values.slt` |
| `to_char(..., 'TZ')` and `SHOW TimeZone` differed in 2,394 of 6,567 samples | The JDK's names are CLDR's, not the tz database's. Uncommon ones are now 0A000. | `time_zone_names.slt` |
| XX000 from a `jsonb` function | It was evaluated on a dictionary's empty placeholder for NULL | `equal_values.slt` |

Each had escaped 100,000 random queries, whose generator has no such construct.

## Regular expressions

RE2/J takes a group's first alternative, and PostgreSQL the longest. Refusing every ambiguous pattern would need an
ambiguity test as large as a matcher, so we wrote the matcher: a lazy DFA finds the match, and forward and backward
automata divide it. Random patterns from a grammar (about 11,000) and from random syntax characters (about 4,000), each on
four texts, gave no difference other than 0A000 for back references and collating elements. The cost is that lookaround
and repeated searches can take quadratic time. On 4 million URLs, in single runs on a noisy machine, `~` took 1.8 CPU
seconds against 20.8 with RE2/J, and `regexp_replace` with a group 8.9 against 23.3. The RE2/J design is in d0da908, and
eccd9ea removes it.

## `jsonb` equality

An object representation would change the segment format, and trimming zeros on input would change the output. A final
pass instead replaces operands and keys by a text sort key, which also gives ordering. A `jsonb` distribution key no
longer prunes shards.

## Numeric scale

| Option | Outcome |
| --- | --- |
| Type mixed scales as bare `numeric`, and narrow under `sum` | Rejected unbuilt: a sum over a subquery or `UNION` would silently leave the 64-bit path. |
| Keep the padded type, and add an unpadded counterpart that is pruned unless it is observed | Chosen. Sums, comparisons and keys keep their plans. |
| Also track the scale of a sum, with a second aggregate | Rejected unbuilt: it adds work to every `sum(CASE ...)`. This remains a stated rule. |

## Cancelling one call

Kernels passed a checkpoint every 16 rows, but `strpos` or `replace` with a 3 MB text and a 300 kB target still held its
thread 15 s after a cancellation. Loops with superlinear work now report to `Checkpoints`, a scoped value, because JSON
and text scanners have no evaluation context. A single `BigInteger` operation inside the JDK still cannot be interrupted.
Neither could analysis, until d974921: 60 nested `BETWEEN` tests took 9.5 s on a busy machine to reach the expression limit.

## SQL of analysts and tools

About 150 statements, most with several expressions, were written from memory in the style of Tableau, Power BI, Metabase,
Looker and dbt, and with a bias toward suspected gaps. None was captured from a real tool. About half were refused, and none
gave a wrong value. `analyst_queries.slt`, `merge.slt` and `table_creation.slt` hold those that run now. Still refused, in
order of estimated likelihood: materialized views, enforced keys, JSON paths, `RETURNING`, `ctid`, a record as a result
column, ranges, numeric `NaN`, back references, `hashtext` and text search.

## Style

Fixed: two classes named `Predicates`; row expansion that only the JSON functions could use; `cannotFail` accepting
assignment casts. Left: `isVolatile` and `substituteColumns` exist for both column ids and positions; two records are named
`Aggregation` and two `QualifiedName`; `CallAnalyzer` and `TableFunctionAnalyzer` know some functions by name, so a
function with named arguments or several result columns needs more than its one definition.
