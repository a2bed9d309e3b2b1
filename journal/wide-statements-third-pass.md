# Search a third schema for slow statements

## Problem and method

Closes with other schemas gain less over DuckDB than the full close. After [two earlier searches](wide-statements-second-pass.md), 170 new statements ran over a throw-away
schema with Zipf-distributed keys: 3 million card payments, 4 million ledger postings, 3 million ad events and 300,000 members.

A figure is the least CPU time in ms of one worker with one thread, without its compilers, which is how a query runs in a close. DuckDB 1.5.1 had one thread, and each answer was compared with
its own. Two differed: DuckDB rounds a double twice in `round(x::numeric, 1)`, and one count of amounts above a floating-point average differed by 1. The machine was 8 cores of a Xeon at a load of 60 to 120.
The builds before and after ran side by side, twice for 5 to 10 runs. **Unchanged statements differed by up to 20% between two processes**, so smaller gains are doubtful. No quiet machine ran these changes.

The typical statement needs a third of DuckDB's time. In a profile of the first 93, weighted by that ratio, no method has more than 5%. **Nothing here moves a whole close by a factor.**

## Each change's gain

| Change | Commit | Statement | Before | After | DuckDB |
|---|---|---|---|---|---|
| `greatest`, `least`, `abs` and negation are summed as padded longs | 5b1f0c64 | A fee with three tiers | 170 | 62 | 164 |
| | | `sum(abs(coalesce(debit, 0) - coalesce(credit, 0)))` and two other sums | 87 | 73 | 140 |
| A repeated amount is evaluated once for all branches | 300ad772 | Month, year and previous year of `coalesce(debit, 0) - coalesce(credit, 0)` | 108 | 68 | 177 |
| Sums see through one table's subselect | a9bad149 | Two sums of such a net amount (about 66 with only the next change) | 73 | 59 | 83 |
| Rescaling in 64 bits, striped subtotals, and a reused gatherer | 38f1c41b | Sums over a `UNION ALL` with zeros | 82 | 65 | 63 |
| | | Amounts above their merchant's mean plus two deviations | 153 | 134 | 215 |
| A range index copies runs of candidates | 97799285 | Pairs of members that share a device | 837 | 504 | 1,933 |
| | | Subscriptions that are active in each month | 114 | 74 | 397 |
| Four pairs of a key are listed without a branch | 97799285 | Overlapping periods; duplicate amounts within a day | 38; 212 | 32; 189 | 89; 590 |
| A string table has 64 spare bytes | 36f6a54f | Grouping by the first digit of an amount | 224 | 151 | 418 |
| The last two together | | Payments by the plan that was valid, grouped by its name | 177 | 135 | 315 |
| `min` and `max` of text compare in batches | 71e8915b | Invoice numbers and memos of 50,000 merchants | 315 | 249 | 561 |

The padded form of `greatest(a, b)` takes the scale of `a` where the result equals `a`, as PostgreSQL does. Its test found an older bug: all groups of `sum(DISTINCT x)` shared one table of values, so one group's `1` came back as
another's `1.00`. Such numerics are now stored by group (ce74a666).

The full close at scale 0.25 with 1,000 clients alternated between c3df5c3b and a build with these changes and that day's others, on four workers. Warm closes took 14.0, 12.1, 12.8 and 13.4 CPU seconds of the workers
before, and 13.6, 11.0, 13.1 and 11.7 after, which is within the noise. Every answer was right, as were those of 22 of the statements with 48 MB of query memory.

## What lost

The first two are in bcb2aa1b, which d908adbb removes.

| Attempt | Result |
|---|---|
| A tight loop that loads the stored strings and their slots before the comparison | 0.92 to 1.05 of the time. The misses only moved into that loop: those of the comparison already overlap. |
| One driver partitions a hashed table of over 262,000 groups, even if the input is sorted by one key | 0.87, 1.03, 1.05 and 1.21 of the time for four groupings by a key and a day or minute. |
| Padded sums under `FILTER` | 74 against 68. The greatest scale costs as much as the 128-bit sum. |
| A word-by-word comparison and a prefetch for `max` of text | 0.93 to 0.97. The mispredicted branches remained. |
| One method for the three vector comparisons of strings | Four runs at 1.02 to 1.26 for the longest keys, against 0.94 to 1.03. Each loop keeps its copy. |

## Still slower than DuckDB

| Statement | Gangway | DuckDB | Cause |
|---|---|---|---|
| `avg(ln(amount + 1))` and `avg(sqrt(amount))` of 370,000 numerics | 272 | 14 | PostgreSQL's exact digits, where DuckDB takes doubles |
| `count(DISTINCT)` of a `uuid` | 255 | 106 | It is 36 bytes of text here, and one integer there. |
| Grouping by a `uuid` | 275 | 224 | The same |
| Counting the words of 250,000 memos | 141 | 120 | Each word is copied and then hashed. |
| `max(coalesce(debit, 0) - coalesce(credit, 0))` | 116 | 80 | The result must keep its own row's scale, so it is not padded. |

A `uuid` of 16 bytes is the largest general gain that remains. It changes the stored format.

## Mid-size statements on four workers

Twenty statements of 2 to 70 ms took 1.2 to 4 times as much CPU time on four idle workers as on one. With 64 clients they took 1.1 to 2.6 times as much, because the scheduler then uses two workers, or
[consolidates](consolidated-plans.md) the plan. The coordinator adds 2 to 4 ms to each, and 14 for 20,000 wide rows. So a statement that needs a quarter of DuckDB's time on one worker needs about half in a
close, which may explain the ratios of 2.2 to 2.8. This was not reduced.

## Wrong guesses

- *`blendValues`, with 29% of a report's profile, is not vectorized.* It takes under 1 ns for each row. The report called it for each of its periods.
- *Grouping by text waits for one cache miss at a time.* See the first loser.
