# Prove keys unique by their hashes

## Problem and evidence

`network_activity` and `top_consignees` were 30% of the workers' time in the full close. Both group about 1.6 million names of 27 bytes, and
88% and 72% of their rows have a key that no other row has. Each such row was still hashed, copied to a partition, encoded, decoded, hashed again and
inserted into a table. [The third pass](engine-third-pass.md) has the method.

## Options

| Option | Assessment |
|---|---|
| Count hashes of 128 bits instead of strings | The answer would only probably be right. |
| Partition only hashes and row numbers, and compare the strings of equal hashes where they lie | Estimated at 50 instead of 175 ns per row for any share of repeats. It needs a comparison across batches for every key type, and its accumulation is hard to share among drivers. Not built. |
| Keep the rows in their order of arrival, and filter their hashes (0573e53b) | A hash that occurs once proves its key unique, without any comparison. The other rows take the old path, which is also the fallback. |

The filter gives each hash two bits in one word, and marks the bits that are set twice. At two bytes per row it takes about 6% of the unique rows for repeated.

| CPU time in ms, one driver for each task | Without | With |
|---|---|---|
| `top_consignees` on [one worker](consolidated-plans.md) | 539 | 336 |
| `network_activity` on one worker | 220 | 185 |
| `top_consignees` shuffled among four, in two trials | 418 and 567 | 384 and 535 |
| `network_activity` shuffled among four, in two trials | 295 and 395 | 286 and 395 |

## Decision

The filter stays. A fixed 1/512 of the hash values is sampled, and the rows go to the old path once 35% of them repeat a key, above 16 million rows,
or when memory is refused. The rows held until then have been hashed and encoded in vain. The gain shrinks as keys repeat, and the telecom close, whose keys do, gains nothing.

## A cliff on the way

On one worker with several drivers, `network_activity` took 2,750 ms instead of about 300. The logs of `DISTINCT` strings were chosen by the upper bits of a hash, and so
are the slots of a string table. The strings of one log therefore all probed one sixty-fourth of the next table. The logs now take other bits.

## Wrong guesses

- *One driver will reach the filter by itself.* It kept its table until an eighth of a batch hit old groups, which took some hundred thousand groups and 22% of the query.
  A table that removes under an eighth of its first rows now ends at 16,000 groups.
