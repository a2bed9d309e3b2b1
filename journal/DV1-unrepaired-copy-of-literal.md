# DV1: some copies of a repeated time literal are not repaired (open)

## Found by

The independent test of views that 0.4.0 stored.

## Symptom

In a view of 0.4.0 with `SELECT at, at::date FROM e UNION ALL SELECT '2024-02-01', '2024-02-01'`, the `timestamptz` copy follows the reader's time zone.
If the literal has an offset, the other copy can have the creator's local date instead of the written one.
Outside `GROUP BY`, a copy of `'today'`, of `'02/01/2024'` or of a time in a DST gap also follows the reader. New views are right.

## Cause

0.4.0 bound one of several equal literals, whatever its type. The repair of [XO7](XO7-repeated-literal-of-a-view.md) pairs only `timestamptz`
literals with the same fixed local time.

## Fix

None, and none was tried. A repair would have to take the offset from a literal of any type, or pair different texts. Releases before 0.3.0 stored such
texts for literals that were written differently, so it would change more correct views, as in [CD2](CD2-repair-binds-unrelated-literal.md). Recreate the view.

## Test

`AnalyzerTest.repairsALiteralWhoseBoundCopyHasAnotherType` is expected to fail.

## Cost

None.
