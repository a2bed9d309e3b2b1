# EI1: a rename redirects the size function of an old view (open)

## Found by

The independent test of the fix of [EC6](EC6-size-function-of-a-view.md).

## Symptom

A view of 0.4.0 has `pg_relation_size('o')` for `a.o`, and reads `b.o`. After `a.o` is renamed, it returns the size of `b.o`. So does `'o'::regclass`.

## Cause

By reading: `a.o` cannot become a dependency, because that could capture the view's other name. The literal then falls through to `b.o`, as in [BQ6](BQ6-regclass-literal-captured.md).

## Fix

None was tried.

## Test

It has none of its own. The expected failure of BQ6 shows that such a literal is not bound.

## Cost

None.
