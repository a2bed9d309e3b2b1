# Hold all values in five vector classes, and lend batches

## Problem and evidence

Every module exchanges batches, so their form had to be fixed before anything could be measured. Three constraints
decided it. Kernels are precompiled, so each physical type multiplies the loops that we write and that 400 JVMs compile.
Most tasks see fewer than 100 rows. And `numeric` must give PostgreSQL's digits, although its scale after a division
depends on the values.

## Options

These were compared by reasoning only; none of the rejected ones was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Integer widths in memory | `long[]` for every integer, date, time and fixed-scale numeric | One array type per width: four times the kernels, for batches that already fit in the L2 cache |
| Numerics beyond 64 bits | `BigDecimal`, chosen per batch | 128-bit vectors: a second set of kernels, and still no per-value scale |
| NULLs | One `boolean` per row | Bitmaps: a gather needs a shift and a mask for each row |
| Selections | Batches are dense; scans decode only the rows that pass | A selection in each batch: two variants of every kernel |
| Ownership | The producer reuses its arrays | Immutable batches: simpler, but 16 KiB of zeroed memory per column and batch |
| `uuid`, `bytea` | Canonical text, which sorts as the bytes do | A binary vector class: half the size, one more class everywhere |

## Decision

The chosen column. Its measured cost is division and `avg` on numerics, which leave the `long[]` path: about 170 ns per
row when first measured, against about 2 ns for a fixed-scale expression. A workload that divides numerics in every row,
or stores plain `numeric` columns, would justify a 128-bit representation.
