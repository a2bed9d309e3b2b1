# Evaluate expressions densely, and define each function once

## Problem and evidence

Expressions must cost less per core than DuckDB's, give PostgreSQL's results and errors, and need no compilation per
query: most tasks are short, and hundreds of JVMs would each compile them. Several hundred overloads also have to stay
maintainable.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| Lazy `CASE`, `AND`, `OR` | Selection vectors | Not built. Indexed loads prevent the JIT compiler's auto-vectorization. |
| | Evaluate all rows, and pass a mask of excluded rows | Chosen. Cheap loops ignore the mask; anything that can fail or is costly treats it as NULL flags. |
| Overflow | `Math.addExact` per row | Kept only as the second pass, because a loop that can throw is not vectorized. |
| | Wrap, and reduce the sign or magnitude bits with OR | Chosen. A batch that may have overflowed is checked row by row, and then boxed. |
| Regular expressions | `java.util.regex` | Not built. It backtracks, and prefers the first alternative where PostgreSQL prefers the longest match. |
| | RE2/J with longest match | Chosen at first, without back references and lookaround. eccd9ea replaced it with [our matcher](review-sql.md#regular-expressions). |

Nanoseconds per row on one thread, as the range of three runs. Gangway: `EvaluatorBenchmark` in the `expression` tests, on
batches in the cache. DuckDB 1.5.1: an in-memory table of 4 million rows with the same distributions, CPU time of the query
minus that of a scan of the same columns. The two methods differ and the 32-core machine was overloaded, more so during the
DuckDB runs (load average above 100 against 29), so only large ratios mean anything.

| Expression | Gangway | DuckDB |
| --- | --- | --- |
| `amount * rate` | 0.25-0.37 | 4.6-5.6 |
| `(amount - coalesce(discount, 0)) * (1 + rate)` | 1.8-2.2 | 11-15 |
| `CASE WHEN` date in period `THEN amount ELSE 0` | 1.6-1.8 | 6.5-7.4 |
| `CASE WHEN timestamp::date > date THEN 1 ELSE 0` | 2.8-3.5 | 11-12 |
| `extract(month FROM date)` | 1.7-3.0 | 1.7-2.0 |
| `WHERE discount IS NULL OR discount >= 500` | 2.6-3.3 | 29-30 |
| `WHERE serial NOT LIKE '%42'` | 5.4-8.8 | 4.7-8.4 |
| `WHERE serial LIKE '%12%34%'` | 20-25 | 31-38 |
| `amount / (1 + rate)` | 167-175 | 13-14 |

## Decision

A boxed lambda defines each function. A specialized kernel is optional, and passes any batch that it cannot finish to the
boxed one. A subexpression of one text column runs once per dictionary entry, but only after as many rows as entries have
been seen, so a four-row lookup never evaluates a large dictionary.

The costs: numeric division is 13 times slower than in DuckDB, which divides in floating point, and a later conjunct's
cheap loops run on rejected rows too. A profile that is dominated by either would justify a 128-bit division kernel, or
compacting the batch between conjuncts.

## Wrong guesses

- RE2's longest-match mode was expected to give PostgreSQL's groups too. It does not: for `(a|ab)(b?)` on `ab`, PostgreSQL's
  first group is `ab` and RE2's is `a`. Sorting literal alternatives by length fixed only some cases.
- big-math's `pow` was expected to accept any exponent. The test that calls every function with extreme arguments made it
  overflow the stack for -2^63, so huge exponents go through `exp` and `log`.

## Rounded division

A numeric quotient has 16 or more digits and a scale that depends on its value, so it does not fit the long representation.
Reports nearly always round it, and `RoundedDivisionKernel` computes `round(a / b, n)` on longs. Rounding once is not
always PostgreSQL's answer: its first rounding can lift a quotient onto a tie, so those rows fall back to BigDecimal.
`sum(round(a / b, 4))` over 4 million rows took 344, 90 and 111 ms of CPU, against 1,785 ms in one run with the kernel
bypassed by `coalesce`, on a heavily loaded machine. Division without rounding is unchanged.
