# Keep the cost per row level when operators spill

## Problem and evidence

With 16 MiB of memory, ten times the rows cost up to 23 times the time ([engine design](engine-design.md#scaling)). At 10
million rows, each of the 32 hash partitions exceeded memory and was partitioned again, and a sort had more runs than
one merge took. In a profile of the dense aggregation, `pwrite` of single pages had 22% of the samples.

## Options

`OperatorBenchmark`, CPU ns per row at 1 and 10 million rows in 16 MiB. One run each, on a shared machine with a load
average of 70, so differences under a third mean little.

| Partitions, write size | Dense aggregate | Sparse aggregate | Count distinct | Sparse join | Rank |
|---|---|---|---|---|---|
| 32, 16 KiB | 26, 52 | 50, 94 | 60, 145 | 103, 122 | 52, 111 |
| 32, 256 KiB | 17, 31 | 36, 63 | 43, 112 | 74, 117 | 48, 97 |
| 128, 256 KiB | 27, 32 | 49, 36 | 45, 53 | 92, 100 | 56, 63 |
| 256, 256 KiB | 35, 31 | 47, 49 | 54, 67 | 100, 108 | 61, 69 |

## Decision

The partition count follows the input (`3ec2742`): 1 up to 32,768 rows, 32 in memory, and 128 on disk. A writer divides
the rows that it holds again at each step, which costs at most one pass over memory. Sorts merge 64 runs (`0910be2`).

`d0da908` and `7138459` ran alternately three times on an idle machine. Cells are the time for 10 million rows over that
for 1 million, in 16 MiB, and then the median ns per row at 10 million.

| Operator | Ratio before | Ratio after | ns before | ns after |
|---|---|---|---|---|
| Dense aggregate | 27 / 18 / 17 | 14 / 14 / 15 | 50 | 40 |
| Sparse aggregate | 17 / 23 / 20 | 12 / 12 / 12 | 102 | 59 |
| Count distinct | 20 / 16 / 16 | 8 / 9 / 9 | 115 | 77 |
| Dense join | 16 / 17 / 16 | 12 / 10 / 9 | 131 | 105 |
| Sparse join | 18 / 15 / 15 | 11 / 11 / 11 | 171 | 128 |
| Sort | 19 / 16 / 18 | 8 / 9 / 11 | 179 | 90 |
| Rank | 20 / 18 / 18 | 9 / 9 / 11 | 146 | 89 |
| Running sum | 13 / 13 / 15 | 12 / 12 / 12 | 395 | 333 |

The ratio also fell because 1 million rows became slower in three operators: count distinct from 72 to 99 ns, the dense
join from 79 to 101, and rank from 80 to 100. The second pass is postponed, not removed: it returns at four times the
input. The worst ratio in memory is the dense join's, 13 to 20, whose table leaves the CPU cache.
