# Compute wide and unconstrained numerics without BigDecimal

## Problem and evidence

0.2.0 ran a numeric on longs only if its scale was fixed and it fit in 64 bits. Every quotient, every product of four or
five columns, and every column declared plain `numeric` became a `BigDecimal` per row: 70 to 1,000 ns, against 0.4 ns
for `amount * rate`. DuckDB divides in floating point, but the results here must be PostgreSQL's, whose quotient has 16
to 20 digits and a scale that depends on both operands.

Times per row are CPU nanoseconds from `ExpressionBenchmark`. Ranges cover three runs that alternated with 0.2.0's jars,
and single figures are one run. All were taken on a shared 32-core AMD EPYC whose load average was 20 to 100, so
differences below a factor of two mean little.

## Options

| Representation | Verdict |
|---|---|
| Doubles, or a fixed scale for quotients | Not built: the last digits differ from PostgreSQL's. |
| 128 bits with one scale per batch | Not built: `1 / 3.0` has 20 fractional digits and `10 / 3.0` has 16, and both are visible. |
| 64 bits with a scale per row | Not built: a quotient of 20 digits does not fit. |
| **128 bits with a scale per row** | 17 bytes per row. Beyond 126 bits or scale 63 a batch still uses `BigDecimal`. |

Java has no 128-bit division. A double estimates the quotient to 49 bits, so the remainder is small, and arithmetic
modulo 2^128 gives it exactly even when the scaled dividend has 170 bits.

| `amount / rate` | ns per row |
|---|---|
| `BigDecimal` (0.2.0) | 156–306 |
| One general method per row on a mutable 128-bit value (edf757a) | 102 |
| One loop for 64-bit operands, with a single correction (8ffc4f8) | 26 |
| **Short loops that the JIT compiler can vectorize (c872967)** | 14–15 |

## Each change's own gain

| Change | Expression | 0.2.0 | Now |
|---|---|---|---|
| 128-bit products, rounded through doubles | `round` of a product of six factors | 181–440 | 11–13 |
| Scale per row | `price * quantity` | 66–156 | 2.1–3.6 |
| Aligning scales in 128 bits | `price + amount` | 77–162 | 3.5–6.5 |
| Floating-point division for operands below 2^52 | `round(amount * rate, 2)` | 3.0–3.7 | 1.2–1.4 |
| The same | `id / 1000 + id % 7` | 5.0–7.4 | 1.9–2.3 |
| Rounded division in doubles, exact near a tie | `round(amount * tax / rate, 2)` | 7.6–8.1 | 4.2 |
| 15 digits of a double by one fused multiply-add | `round(weight::numeric, 2)` | 558–999 | 26–28 |
| Double-double with an error bound | `ln(amount + 1)` | 30,200–40,200 | 544–587 |
| The same | `power(rate, tax)` | 36,500–46,500 | 913–1,092 |

With the 128-bit accumulator, `sum(amount / rate)` over 18 million rows on one worker took 451 to 486 ms of CPU against
5,244 to 7,020 ms, with the same 31 digits. Those were three warm runs of each version, not alternating.

## Distance to the limit

A division needs four vector divisions and about 60 other operations, an estimated 3 ns per row. The loop that looks up
each row's power of ten stays scalar. The Vector API could gather there, but AVX2 has no conversion between longs and
doubles, and a plain loop degrades more gently. In a profile of the full close's templates, division was under 1% of the
workers' samples, so the work stopped here. `sqrt`, `ln`, `exp` and `power` of numerics still allocate.

## Wrong guesses

- Allocation was not the main cost of division. Removing all of it gave only 150 to 102 ns. Splitting the work into
  loops without calls gave the rest.
- A row that a batch function skips, such as a NULL divisor, kept an arbitrary large value, which makes the next
  operation's range check fail for the whole batch. Such rows are now zeroed.
