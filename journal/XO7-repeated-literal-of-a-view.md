# XO7: A view bound only one copy of a repeated time literal (open for stored views)

## Found by

The independent test of views and of the tools that export them.

## Symptom

A view that grouped by a subquery with `'2024-02-01'` as a `timestamptz`, and also selected it, had the key's value instead of
NULL in the subtotals of `ROLLUP`. With a plain `GROUP BY`, every read gave 42803.

## Cause

The stored text had `'2024-02-01 00:00:00+09'` in the select list only, so the key no longer equalled it. The first guess was
that `GroupKeyResolver` drops the key's copy. It never saw it: `GroupByParser` substitutes the select list's expression.

A search for other dropped copies found four more, where a literal gets its type outside the value of its own expression:

| Repeated | Effect |
|---|---|
| A subquery whose literal is typed by `IN (SELECT …)` or by a set operation | Each read of `SELECT DISTINCT … ORDER BY` failed. |
| A set-returning call | Each read of `GROUP BY` failed. |
| A window call, such as `lag(t, 1, '2024-02-01')` | One copy followed the reader's time zone. |
| A bare literal in the select list of a `UNION` input | One copy followed the reader's time zone, or a text column got the offset. |

## Fix

While a text is bound or exported, the key is also analyzed as it was written. Coercions are recorded from every subquery, and
from the arguments of a call before equal calls are merged. A select list keeps the identity of each untyped literal.

Views that are already stored stay as they are, and no repair was built. As in [KQ3](KQ3-unbound-literals-of-old-views.md), the
creator's time zone was not recorded. The value would have to be taken from the bound copy, and with two such keys, say for
two consecutive days, the text does not tell which copy that is. [The upgrade guide](../docs/operations/upgrade.md#recreate-views-and-defaults)
says how to recreate them.

## Test

`ViewTextTest.bindsTheTimeLiteralsOfEachRepetition`. `AnalyzerTest.viewFromAnEarlierReleaseMatchesItsRepeatedKey` is expected to fail.

## Cost

`CREATE VIEW` analyzes a repeated key twice, and visits each subquery once more. Queries do no more analysis.
