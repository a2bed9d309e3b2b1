# Bound a Parquet batch by its expanded size

## Symptom

`COPY FROM` needed 3.3 GB of query memory, and gave 53200, for a small file whose dictionary repeats a value of 400 kB.

## Cause

Batches were sized by the stored bytes of a row, which are a few bits for a dictionary's index. A footer need not state the expanded size.

## Fix

`BoundedColumnReaders` adds up a batch's binary values, which still refer to the dictionary. Above a limit, it reads the split again up to the same row with a smaller batch size,
because Hardwood cannot change that of a reader. Sizes are powers of two, so the row starts a batch again, and each repeat at least halves the size. The largest value does not count,
so that one large row does not slow all later ones. Slicing a batch instead would have needed offsets in every converter of nested values. `ObjectCopyTest` fails without it.
