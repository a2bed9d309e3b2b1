# Move fewer bytes through exchanges and hash partitions

## Problem and evidence

In `depot_transfer_times`, routing, encoding, sockets, partitioning and decoding take about 45% of the workers' time. In 0.3.0 a row had 26 bytes, of which about 14
carried information, because any integer above 32 bits took 64. A dictionary of more than 1,024 entries was expanded to strings, and the rows
of a `DISTINCT` set carried the other sets' NULL columns. [The roofline entry](operator-roofline.md) has the method.

## Options

| Change | Commit | Statement | Before | After |
|---|---|---|---|---|
| Wide integers as two fields, and a common factor of 1,000 or 1,000,000 | 297e3308 | `depot_transfer_times` | 590 | 549 |
| Pages keep the used dictionary entries and omit NULL columns; strings are copied with one vector, and compared after the lookup | d0afdf70 | `top_consignees` | 499 | 431 |
| | | `network_activity` | 294 | 274 |
| The decoder first reads each cache line of the page; a final step stops grouping unique keys after 16,000 instead of 65,000 | 73be4686 | `depot_transfer_times` | 499 | 442 |
| | | `top_consignees` | 517 | 376 |

Staging many batches and dividing them together (c325e830, removed in b1099949) was to replace the buffer of each destination. A microbenchmark
of three integers and a string gave these nanoseconds per row:

| Destinations | 4 | 32 | 128 | 400 |
|---|---|---|---|---|
| A buffer for each | 10 | 18 | 34 | 134 |
| One staged buffer | 17 | 19 | 25 | 74 |

## Decision

The first three changes. The staged buffer clearly wins only beyond 128 destinations, where exchanges go through forwarders anyway. With four integers
it lost at 128, by 22 against 18.

## Wrong guesses

- *The hardware prefetches a page that is read in order.* With work between the reads it did not keep up: hashing a received string took twice as long as hashing a cached one.
- *A decoder may return a shared constant for a NULL column.* A join changed its flags in place. The first fix then left the previous page's values under the
  NULLs, which hash partitions read as dictionary codes (b2a36237). Neither fault was released.
- *Any repetition justifies a dictionary.* Receivers interned the entries of every page into one table and copied it for each partition. A page now needs
  two rows per entry, and that table stops growing when strings rarely repeat.
