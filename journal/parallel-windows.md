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

## Neighboring rows, percentiles and hot keys

82c6c4a8 added three things, again from existing operators.

- **Each large partition has its own ranges**, from its own samples. Before, all partitions shared them, which cut each small one into pieces with a total for each.
- **`lag`, `lead` and bounded `ROWS` frames** are wrong only near the ends of a bucket. Those rows and their neighbors go to one task for each partition, which computes them again. A running `avg` is a sum over a count.
- **A percentile** counts the rows of each bucket, and then replaces the values of all buckets without a requested rank by the bucket's least. The ordinary partial step counts the few values that remain.
  A bracket from the sample alone would have saved a pass, but needs a fallback when the rank lies outside it.

These are 6 one-core workers on shared cores, at scale 1, with the buckets of about 100 tasks. A test build switched the plan. Figures are medians of the last 3 of 5 alternating runs, and the answers were identical.
With only 6 tasks, the longest cannot fall below a sixth of the largest stage.

| Statement | Rows (million) | Longest task's CPU time (ms) | All CPU time (ms) | MB |
|---|---|---|---|---|
| `lag` over all rows | 6 | 854 to 100 | 961 to 1,211 | 61 to 68 |
| Running `avg` | 2.5 | 166 to 35 | 203 to 500 | 23 to 26 |
| `avg` of the last 100 rows, in four partitions | 6 | 384 to 183 | 936 to 1,709 | 55 to 67 |
| Running `sum` in 400 partitions that follow Zipf's law | 6 | 134 to 123 | 725 to 1,440 | 51 to 56 |
| Two percentiles of unique floats | 6 | 196 to 111 | 411 to 974 | 144 to 1 |
| A percentile of timestamps in six groups | 6 | 74 to 75 | 351 to 702 | 73 to 1 |

A percentile's plan therefore needs 8 million values in one group, and the rows of twelve tasks. Two thirds of the 144 MB were the two fractions, as columns of floats. They now stay out of the exchange.

## Still in one task

- `RANGE` and `GROUPS` frames with offsets, `IGNORE NULLS` in `lag` and `lead`, offsets that depend on the row, and value functions over unbounded frames.
- Sums and averages of floats, whose rounding would depend on the sample.
- A first sort key of text, whose 7-byte prefixes may all be equal, or of numerics without a fixed scale, which the range join cannot index.
- The rows of one value of the first sort key.
- `mode`, and percentiles under grouping sets or with an array of fractions.
- A hot key's partition whose sort takes less than the further stages, which is about 8 million rows on 400 workers. Above that, the other keys' rows are stored and shuffled too. Leaving them in place
  needs the hot values, and the statistics have only their hashes.
- A full sort. Its rows pass through one coordinator, which took 0.7 to 0.9 s for a `COPY` of 6 million rows. With a sort on one core that was 1.4 to 1.6 s. Sorting on all workers would thus gain at most a factor
  of 2, and almost nothing where a worker has many cores.

## Wrong guesses

- *A threshold on rows suffices.* With 200,000 rows, and then with a million, the 155 `revenue_concentration` queries of a close on 400 and 1,000 workers would have added hundreds of tasks each to save a sort of about 0.3 s.
