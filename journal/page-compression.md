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

## Decision

Zstandard at level 1 for every page to another host that shrinks by 30% (5b991694). It pays if a byte on the network costs more than about 7 ns of a core. A link of 25 Gbit/s that
32 cores share costs 10, before TLS and the kernel. Within a host a byte costs about 2.5 ns, so nothing is compressed there. A cluster with few cores for each fast link loses
an estimated 3 ns for each byte of text.

**This entry has no measurement across hosts.** If a close there does not get shorter, compress only while the send window has a backlog.
