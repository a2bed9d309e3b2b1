# Count the memory that grows with the plan or the row width

## Problem and evidence

In 0.2.0 one query could end a worker: 80 `count(DISTINCT)` columns, a sort of 1,000 columns, or a `CASE` of 10,000
branches. Only hash tables and buffers of rows were counted, and each was rounded down to 256 KiB. Four kinds of memory
were outside the pool:

| Kind | Size, by arithmetic |
|---|---|
| Many structures below 256 KiB | Unbounded in the size of the plan |
| One vector for each expression node | 16 KiB each, so 500 MB per driver for that `CASE` |
| Batches of 2,048 rows, however wide | 16 MB for 1,000 integers, and 40 MB for texts of 20 KB |
| The batches of a merge of 64 runs | 1 GB for 1,000 integers |

## Options

| Option | Result |
|---|---|
| Allocate every array through a counting allocator | Exact, but it needs a release at several hundred sites, in modules that also run outside queries. Not built. |
| Reserve inside `VectorBuilder` whenever it grows | Not built: it counts spillable structures twice, and would fail a query where it should spill. |
| Count at the edges between operators, and bound what crosses them | Chosen. |

## Decision

- A task adds up the remainders of all its structures (`TaskMemory`). The first 1 MiB per driver is free, so that an
  ordinary task still completes while other queries hold all memory.
- The wrapper on each plan edge (`OperatorMeter`) reserves the largest batch that has crossed it, and splits one above
  4 MiB. Producers end a batch at about 1 MiB. The same wrapper counts rows and time for `EXPLAIN ANALYZE`.
- An operator whose expression vectors would exceed 8 MiB gets shorter batches, down to 32 rows (`ExpressionMemory`).
  A function reserves its text and array results as they grow.
- A merge reserves three copies of a batch for each run, and merges fewer runs if that is refused.

The sizes are estimates, within a factor of about two, and the heap is twice the pool.

## Wrong guesses

- *A free allowance per task is enough.* With no memory at all, a spilling join of three drivers failed. The allowance is
  per driver, and the cause was elsewhere too: a loop that asked how many partitions fit made 128 small trial reservations,
  which had been free.
- *Operator times can use the driver's CPU clock.* That is a system call, twice per batch and operator. They use the time
  for which the driver held a core, which on an overloaded machine exceeds CPU time.
