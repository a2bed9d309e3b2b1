# Look up keys by hash first, and keep states unboxed

## Problem and evidence

Inserting a key mispredicted a branch on whether it was new, and called a comparison for each row. Months are sparse as timestamps, so the
most common grouping of a close used a hash table. Text extrema, moments and variances kept objects for each group, and
took two to three times DuckDB's CPU time with millions of groups. [The roofline entry](operator-roofline.md) has the method.

## Options

| Change | Commit | Statement | Before | After |
|---|---|---|---|---|
| Insert a batch by its hashes, compare afterwards, and undo it on a collision | 11e360fb | 3 million sparse integer groups | 381 | 340 |
| | | `top_consignees` | 498 | 461 |
| Dense codes for whole days and hours | 1076f2cd | 6 million rows by month and type | 129 | 100 |
| | | `billing_variance` | 27 | 29 |
| Dense codes for whole floats | 1076f2cd | `transit_statistics` | 119 | 105 |
| Subtotals by scale for sums of quotients | 7bdbb43c | `currency_translation` | 123 | 112 |

These compare 0.3.0 with d9f86ab9, so they include the 20 to 30% that all large groupings gained:

| Change | Statement | Before | After |
|---|---|---|---|
| Text extrema in one array, and an argument passed on as its own state | 3 million groups | 2,183 | 758 |
| | `text_minimum`, whose strings share long prefixes | 668 | 730 |
| Variances and their roots in 128 bits, and unboxed float averages | 3 million groups | 1,904 | 965 |

## Decision

All of them. `text_minimum` loses up to 9%, because a seven-byte image decides none of its comparisons.

## Wrong guesses

- *A small method with vector operations is inlined.* The JIT had already compiled it, and judged the result too large. The call took longer than the
  comparison, so each kernel now contains its whole loop.
- *A rare branch in a vector loop is free.* Its first use discards the compiled code, and the loop is many times slower until that is replaced.
  `top_n_by_text` took 111 to 147 ms with such a branch, and 18 to 28 in a later build without (336b1df7).
- *A vector hash of 64 bytes beats two scalar multiplications.* For 27-byte strings it took 6.0 to 6.4 ns, against 6.2 to 7.6. It was not committed.
