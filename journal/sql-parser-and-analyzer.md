# Parse and analyze SQL ourselves, and use Calcite only for relational algebra

## Problem and evidence

Every query must get PostgreSQL's answer. The starting design generated a parser from Calcite's grammar template and
used Calcite's validator. The research before the build had found constructs that this accepts with another meaning,
and for which it had tested no fix: `x::numeric` has scale 0, `date + interval` is a date, `2 ^ 3` is an integer,
`'a' || x + 1` concatenates first, `x ISNULL` is an alias, and `= ANY('{1,2}')` compares with a string. Each is a silent
wrong answer, and nothing bounds the list.

## Options

| Option | Parse (µs) | Parse to algebra (µs) | Semantics |
| --- | --- | --- | --- |
| Calcite's Babel parser and validator | 140-500 | 330-1,420 | Misparses `::`, besides the above |
| Calcite's template, patched, and its validator | 60-210 | Not measured | The above; a 9,569-line grammar to patch at each upgrade |
| ANTLR 4 and our analyzer | Not built | Not built | As the next row |
| Recursive descent and our analyzer | 19-26 | 106-139 | PostgreSQL's rules, in one place |

The first two rows come from the research, on other queries, so only their order of magnitude compares. Their algebra
is Calcite's; ours excludes the conversion to it. The last row is the mean over month-end's 6,000 queries of 375
characters on average, in three warm passes of a plain timing loop, on a 32-core AMD EPYC machine whose load average
was above 90. In the same run a 98 KB `INSERT` parsed in 3.5-4.0 ms, and a cache key took 4.6, 12.4 and 4.8 µs.

## Decision

Recursive descent with precedence climbing. ANTLR was rejected without a measurement: the plan cache needs a lexer that
allocates only for literals, which would have been a second lexer; a parse tree needs a visitor about as long as the
parser; and its prediction tables warm up at run time, in each of 50 coordinators. The cost is that the grammar is code,
not a declarative file.

Scalars are opaque to Calcite, so its simplifier cannot apply another dialect's rules.

Literals become parameters by default, and any literal that analysis does not parameterize is pinned by value. The
alternative, a list in the lexer of the contexts in which a literal is unsafe, gives a wrong answer whenever the list
is incomplete. Keeping literal types and equalities in the key costs little: month-end's 6,000 distinct texts have 18
keys, against 17 for a key that erases all literals, and pinning adds no variant.

## Wrong guesses

- Calcite handles inputs without columns. `RelOptUtil.classifyFilters` fails on a semi join whose left input has none,
  which one random query in 12,000 found. The converter adds a constant column there.
- Matching every `GROUP BY` key to a select item by its tokens is harmless. It left the key's literals unanalyzed and so
  pinned them. It now applies only to keys with subqueries.
