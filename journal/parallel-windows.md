# Compute a window with a huge partition on many tasks

## Problem and evidence

A window sent each partition to one task. A rank over a whole table, or a running total by a key of which one value has half of the rows, therefore took as long on 400 workers as on one.

## Options

The rows are stored, and a sample gives 8 ranges of the first sort key for each task. A join finds each row's range, a shuffle brings each range of each partition to one task, and the window runs there.
The ranges' totals then pass through a small window, and a second join adds those of the earlier ranges to each row. All of these are existing operators.

These are 16 workers on 8 shared cores, with `full_close.py` at scale 1. A test build switched the plan in one running cluster. The variants alternated 6 times, and the figures are medians of the last 3, on JVMs that
were still compiling. Answers were identical.

| Window | Rows (million) | Longest task's CPU time (ms) | All CPU time (ms) | Elapsed (ms) | MB |
|---|---|---|---|---|---|
| `rank` by two columns | 6 | 1,433 to 111 | 1,528 to 2,583 | 2,869 to 1,517 | 20.5 to 26.8 |
| `ntile(10)` | 3 | 869 to 50 | 984 to 1,406 | 1,353 to 740 | 27.4 to 27.2 |
| Running `sum` | 2.5 | 992 to 60 | 1,094 to 1,061 | 1,341 to 560 | 24.7 to 27.4 |
| Running `sum` in four partitions, one with half of the rows | 6 | 2,055 to 126 | 2,821 to 2,480 | 3,024 to 1,908 | 56.2 to 61.3 |
| `dense_rank` and `percent_rank` | 6 | 929 to 64 | 1,007 to 1,644 | 1,441 to 1,160 | 16.4 to 22.4 |

## Decision

The plan applies if the largest partition has a million rows, 200,000 for each core of a worker, and the rows of six tasks, and if its sort costs more than the further tasks. It takes up to 70% more CPU time, and cannot be split.
The largest addition is the join with the ranges, which with the shuffle takes over 150 ns for each row. An operator that searches sorted bounds should need a fraction of that.

## Still in one task

- `lag`, `lead`, the value functions, sliding frames and `avg`. The first three need rows of the neighboring ranges.
- Sums of floats, whose rounding would depend on the sample.
- A first sort key of text, whose 7-byte prefixes may all be equal, or of numerics without a fixed scale, which the range join cannot index.
- The rows of one value of the first sort key.
- Exact percentiles of values that rarely repeat. They need only the counts of the ranges, and then one range.
- A full sort. Its rows go to one client, but the sort could run on all workers, with ranges that are sent in turn.

## Wrong guesses

- *A threshold on rows suffices.* With 200,000 rows, and then with a million, the 155 `revenue_concentration` queries of a close on 400 and 1,000 workers would have added hundreds of tasks each to save a sort of about 0.3 s.
