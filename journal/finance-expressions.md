# Time the expressions that finance analysts write, and fix the worst first

## Problem and evidence

Scalar expressions were 5.9% of the workers' samples in a warm full close of 0.3.0, and 5.2% in month-end. But a close with other SQL
has other expressions, and one of 100 ns per row outweighs its scan, joins and aggregation. So about 240 expressions were aggregated over a
ledger of one or two million rows, and the worker's CPU time was compared with DuckDB's on one thread. Most were faster. The slow ones had three causes:

- **Boxing.** Stored intervals and numerics beyond 64 bits, `format`, `width_bucket` and `power` built objects for each row.
- **Scalar loops.** A vectorized pass over a batch costs 0.1 to 0.3 ns per row here, and a scalar one with a few table lookups 2 to 5 ns.
  Ten vectorized passes are therefore cheaper than one clever scalar loop.
- **Branches on the data,** such as where a literal occurs or which `CASE` branch has a row's text.

## Each change's own gain

Nanoseconds per row from `ExpressionBenchmark`: the range of three runs, each concurrent with one of 0.3.0's kernels, on a shared 32-core
AMD EPYC (family 26) at 8ad6f913. Unchanged expressions varied by up to a factor of 1.8. Each row is changed by one mechanism.

| Change | Expression | 0.3.0 | Now |
|---|---|---|---|
| Scales of quotients by one pass per power of 10,000 | `amount / rate` | 8.2–12.5 | 4.0–4.5 |
| The batch divider takes 128-bit dividends | `amount / rate / quantity` | 97–140 | 23–34 |
| A rounded chain of products and quotients is estimated in doubles | `round(amount * rate * rate * quantity * (1 - tax), 2)` | 7.7–13.8 | 1.8–2.4 |
| | `ceil(amount / 50)` | 19–35 | 1.7 |
| Truncation and sign on longs | `trunc(amount * rate, 2)` | 11–20 | 0.6–0.7 |
| A cache of argument pairs | `amount * power(1 + round(tax, 1), quantity)` | 625–807 | 56–66 |
| Buckets on longs | `width_bucket(amount, 0, 10000, 20)` | 99–102 | 2.7–3.5 |
| A month's length cached by date | `scan_time + interval '1 month'` | 34–37 | 2.9–5.1 |
| Intervals compared as microseconds | `scan_time - ship_date > interval '5 minutes'` | 10–12 | 2.3–4.1 |
| Unboxed products of intervals | `ship_date + quantity * interval '1 day'` | 24–29 | 3.5–6.7 |
| NULL flags blended | `discount IS DISTINCT FROM amount` | 3.3–4.3 | 0.4 |
| Seven bytes of all rows compared first | `serial > remark` | 9.7–19 | 4.7–6.7 |
| Text branches merged without a dispatch on their class | `CASE` of three texts | 36–66 | 9.2–10 |
| One bitmap of a literal's positions | `remark LIKE '%the%'` | 30–55 | 6.9–7.7 |
| | `remark LIKE '%damaged%'`, which is rare (**slower**) | 5.2–5.4 | 7.1–12 |
| A table for two-byte letters, listed before they are converted | `lower(remark)` | 17–21 | 7.4–7.9 |
| The automaton starts at its required prefix | `remark ~ '.*the [a-z]+ .*'` | 102–173 | 42–45 |
| The same, and no backward scan for fixed-length parts | `substring(remark FROM 'INV-([0-9]+)')` | 94–104 | 32–44 |
| All ranges found before one loop copies them | `left(serial, 5)` | 16–28 | 1.8–3.9 |
| | `split_part(remark, ' ', 3)` | 32–55 | 9.4–11 |
| | `trim(remark)`, which copies nothing | 22–27 | 1.4–1.5 |
| Nested concatenations flattened, one argument at a time | `category \|\| '-' \|\| serial \|\| '/' \|\| quantity` | 45–91 | 30–31 |
| Small dictionaries concatenate to a dictionary | three few-valued texts | 33–67 | 11–16 |
| Templates interpreted once | `format('%s-%s', serial, id)` | 541–917 | 56–59 |
| | `to_char(amount, 'FM999,990.00')` | 412–655 | 204–244 |
| Digits read without a regular expression | `to_date(…, 'YYYY-MM-DD')` | 562–738 | 296–308 |

The full close uses few of these, so its own gain is small; see [scans](scan-speed.md#the-second-pass).

## Distance to the roofline

These limits are estimates for AVX-512 at about 3.5 GHz, with the batch in the L1 or L2 cache.

| Kernel | Limit per row | Cycles | Measured |
|---|---|---|---|
| Sum or product of longs | Two loads and a store per 8 rows, each across two cache lines | 0.5 | 1 |
| Rounded chain of five factors | A pass for each, and three to round and check | 4 | 7 |
| Exact quotient | Two vector divisions and about 50 other operations per 8 rows | 4 | 15, in about 25 passes |
| `LIKE` in 80 bytes | Four unaligned loads per 64 bytes | 6 | 25 |
| Automaton | One dependent load per byte | 5 per byte | 9 |

One fused Vector API kernel could divide near the limit. It was not built: such code is about 100 times slower until C2 has compiled it, and
division is 0.8% of the close.

## Wrong guesses

- A branch-free scalar rank, from a count of leading zeros and a reciprocal, looked like 15 instructions. Division went from 12 to 19 ns.
- Copying short strings as four words instead of calling `System.arraycopy` took a concatenation from 22 to 85 ns. C2 left the JDK's
  `getLongUnaligned` as a call, with the reason "low call site frequency". The same happened in 0.1% of month-end's samples.
- Counting each row's candidates from the bitmap has no branch, but cost 0.6% of the close, whose remarks are mostly NULL. Few candidates
  are now located one by one.
- One loop over rows and then arguments for a concatenation was no faster than the nested calls that it replaced.
- Without the loop over an automaton's self-transitions, `[a-z]+ [0-9]` took 280 instead of 460 ns, but `[0-9]{4}[,;]` 270 instead of 130.
  The loop now runs only before the first other transition.

## Still slower than DuckDB

| Expression | Ratio | Cause |
|---|---|---|
| `ln`, `sqrt`, and `power` with many distinct arguments, of numerics | 10 to 25 | PostgreSQL's 16 or more exact digits, through `BigDecimal`; DuckDB uses doubles |
| `%` of a numeric without a fixed scale | 18 | Boxed |
| `(string_to_array(…))[n]` | 5 | Arrays are boxed; `split_part` is not |
| `to_timestamp(text, …)`, `to_char(number, …)` | 3 to 4 | They work on `String` |
| `regexp_match` | 2 | A boxed array, and several scans for PostgreSQL's capture rules |
