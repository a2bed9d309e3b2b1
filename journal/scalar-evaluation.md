# Evaluate fewer rows: once per value, by range, and cheapest first

## Problem and evidence

`WHERE to_char(d, 'YYYY-MM') = '2026-12'` formatted all 18 million dates of a ledger and pruned nothing. `ILIKE`, `lower`
and regular expressions decoded each row to a `String`, at 400 to 1,000 ns for 80 bytes that are not all ASCII. Conjuncts
ran in their written order, and a repeated subexpression ran each time.

Times per row are CPU nanoseconds from `ExpressionBenchmark`, over three runs that alternated with 0.2.0's jars. They
were taken on a shared 32-core AMD EPYC whose load average was 60 to 100, so differences below a factor of two mean
little. Each evaluator sees only 32,768 rows, so the times include filling its caches.

## Each change's own gain

| Change | Expression | 0.2.0 | Now |
|---|---|---|---|
| Once per date | `to_char(ship_date, 'YYYY-MM')` | 275–298 | 5.6–8.1 |
| A timestamp keyed by its date | `to_char(scan_time, 'YYYY-MM-DD')` | 254–383 | 4.5–10 |
| Once per number | `power(1 + tax, 12)` | 407–680 | 8.7–15 |
| Interval vectors | `extract(epoch FROM scan_time - ship_date)` | 127–184 | 2.2–2.4 |
| Zone offsets cached by day, unboxed | two `AT TIME ZONE` and a cast | 140–161 | 21–30 |
| Case conversion of a whole batch | `lower(remark)` | 894–1,049 | 20–39 |
| `ILIKE` as `LIKE` after that | `remark ILIKE '%damaged%'` | 646–1,086 | 31–41 |
| Automaton on bytes, with a flat table | `remark ~ '[0-9]{4}[,;]'` | 458–519 | 120–200 |
| Search for required literals first | `remark ~ '.*INV-[0-9]+,.*'` | 365–552 | 17–29 |
| One vector comparison per 64 bytes | `strpos(remark, 'seal')` | 124–156 | 26–31 |
| JSON members found without validation | `document ->> 'carrier'` | 330–373 | 103–126 |

Two changes show within the current version. A regular expression that takes 338 to 491 ns alone takes 15 to 21 ns when
`quantity = 7` is written after it. `amount / rate + amount / rate` takes 13 to 21 ns, and two different divisions 27 to 29.

Worker CPU in milliseconds for a one-month sum over the ledger, in three warm runs of each version, not alternating:

| Condition | 0.2.0 | Now | Mechanism |
|---|---|---|---|
| `to_char(d, 'MM/YYYY') = '12/2026'` | 4,447–5,893 | 94 | Once per date, without pruning |
| `to_char(d, 'YYYY-MM') = '2026-12'` | 4,955–5,208 | 12–16 | Ranges, and once per date |
| `date_trunc('month', ts) = '2026-12-01'` | 144–162 | 4–5 | An exact range |
| `extract(year ...) = 2026 AND extract(month ...) = 12` | 173–191 | 2–3 | A range, then a test of its days |
| The range, written by hand | 4–8 | 3–4 | |

Afterwards, scalar expressions were about 4% of the workers' samples in the full close's templates, and 5% in month-end.

## Options

**Once per value.** A table indexed by `date - minimum` is the fastest lookup, but one `9999-12-31` defeats it, and
validity columns are full of those. A hash table costs 2 to 4 ns per row in all and does not care. It replaced both the
cache of calendar functions and the node for dictionaries. The old node evaluated every entry after it had evaluated as
many rows singly; the new one evaluates a value when a row first has it.

**Ranges.** An inverse for each function needs its own rules for units, casts and zones, which can disagree with
evaluation. Bisection needs only a list of monotonic functions, and 22 evaluations per bound for a date or 58 for a
timestamp.

**Order.** Static costs cannot know whether a column arrives as a dictionary, where a regular expression costs a lookup.
Timing operands where they stand cannot rate a late one, which sees few rows. So each is timed on 128 rows, in batches
1, 4, 16 and so on.

## Wrong guesses

- `to_char(d, 'YYYY-MM') = '2026-12'` is not one range. December 2026 BC has the same text, and the year 20261 starts
  with the same digits. The domain therefore keeps those eras, which zone maps discard, and the condition stays.
- `ts + interval '1 month'` is not monotonic: January 30 at 23:00 lands after January 31 at 01:00.
- Discarding the error of a speculative evaluation looked safe. But a guarded `repeat(s, n)` can exhaust the query's memory
  first. Now only what cannot fail is evaluated for rows or entries that may not need it.
- A tight loop over an automaton's self-transitions made searches 10 to 35% faster, and a `regexp_replace` with
  captures 20 to 70% slower. It is used only in searches.
- Skipping strings eight bytes at a time did not speed up `->>` (280 to 344 ns). The time was in validating a document
  that was already known to be valid.
- The new node was slower than the old one for a small dictionary that changes with each batch: 3.4 to 4.1 ns against
  0.9. The NULL key missed once per batch, and each row took two lookups. With both fixed it takes 1.0 to 1.3 ns.

## Left as they were

`to_char` of numbers (460 to 830 ns), `to_date`, `format`, `width_bucket`, `age` and array functions still box for each
row, unless their argument has few values. Concatenation and `trim` did not get faster.
