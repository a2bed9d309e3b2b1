# Compress pages between hosts

## Problem and evidence

On 400 workers at scale 25, the close shuffled 332 GB, which is 18 s of the links, and the transport took about 17 ns of CPU time for each byte. By the
columns of the six largest templates, an estimated half of those bytes are strings that rarely repeat within a page.

## Options

The strings of one page of `consignments`, in a random order, on a busy Xeon (family 6, model 207). Cells are the size ratio, and the ns per byte to compress and to decompress.

| Column | Rows | Zstandard, level 1 | Level -1 | LZ4 |
|---|---|---|---|---|
| `consignee_name` | 2,048 | 0.25, 4.0 + 1.5 | 0.36, 3.8 + 1.2 | 0.41, 2.9 + 0.9 |
| | 128 | 0.33, 6.3 + 2.9 | 0.44, 4.5 + 1.7 | 0.50, 3.0 + 1.1 |
| `account_number` | 2,048 | 0.32, 4.6 + 1.5 | 0.47, 8.0 + 3.0 | 0.53, 3.3 + 0.6 |
| `goods_description` | 2,048 | 0.09, 2.7 + 1.3 | 0.13, 2.6 + 1.3 | 0.17, 1.1 + 0.3 |

## The first decision

Zstandard at level 1 for every page to another host that shrinks by 30% (5b991694). It pays if a byte on the network costs more than about 7 ns of a core. A link of 25 Gbit/s that
32 cores share costs 10, before TLS and the kernel. Within a host a byte costs about 2.5 ns, so nothing is compressed there. A cluster with few cores for each fast link loses
an estimated 3 ns for each byte of text.

## On 400 workers, Zstandard lost

[The next run](where-the-time-goes.md#the-second-run) halved the bytes, but `network_activity` needed 1,912 CPU seconds instead of 1,116. The table above had pages of 2,048 rows in a warm loop. With 82 receivers, a page has about 300, and
Zstandard builds its context and its entropy tables for each. In a [local imitation](wide-shuffles.md#method), it took 11 ns for each byte, and 36% of that template's CPU time.

A symbol table, as in FSST, is trained once for each task and column, and sent once on each stream. These are pages of 8,000 bytes on the same busy Xeon, as the least of several runs:

| Text | Zstandard, level 1 | Symbol table | Its training (ms) and bytes |
|---|---|---|---|
| `consignee_name` | 0.28, 4.4 + 1.9 | 0.29, 1.4 + 0.4 | 0.44, 1,195 |
| `account_number` | 0.36, 5.7 + 2.3 | 0.40, 1.9 + 0.5 | 0.51, 940 |
| `goods_description` | 0.15, 2.9 + 1.5 | 0.26, 1.3 + 0.3 | 0.36, 1,033 |
| Random UUIDs as text | 0.52, 2.4 + 1.4 | 0.56, 2.7 + 0.7 | 0.66, 782 |
| File paths | 0.26, 4.2 + 1.9 | 0.37, 1.9 + 0.5 | 0.46, 1,065 |
| Lines of the manual | 0.52, 6.8 + 2.6 | 0.57, 3.1 + 0.8 | 0.75, 881 |

## Decision

Symbol tables replace Zstandard (ac4a75fe). Compression then took 15% of that template's CPU time, which means that the whole fell by a quarter. Its bytes rose from 22.9 to 27.9 MB, because Zstandard had also shrunk the
pages' headers and their NULL columns. [Uniform pages](wide-shuffles.md) brought them back to 23.2. Long, repetitive text now takes up to 1.7 times the bytes.

It pays if a byte on the network costs more than about 2.5 ns of a core. On a fast link it is about even. No maintained Java library has this algorithm, so it is 350 lines of `gangway.columnar.symbol`.

## Wrong guesses

- *A microbenchmark of one page predicts a shuffle.* The page size follows the number of receivers, and the contexts' allocation alone was 5% of the template.
- *A branch-free choice between a long and a short symbol needs arithmetic.* A conditional expression was a tenth faster. Decoding halved once its inner loop had a constant step.
