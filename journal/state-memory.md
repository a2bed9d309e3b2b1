# Bounding the replicated state

## Problem

Eight uses ended all managers of 0.6.0 ([MX1](bugs/MX1-state-fills-the-managers-heap.md)). Three earlier fixes had each added a field to an estimate,
and each later feature forgot one. [The architecture page](../docs/architecture/state-memory.md) describes the result.

## Options

Only the chosen design was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The encoded size | The ratio of heap to encoding is 1 for a comment and over 20 for a grant, so no one factor is both safe and useful. |
| The real heap | It differs between managers, so it cannot decide a commit. |
| A size for each kind of change | That is the hand-kept list again. It also misses what a change causes, such as an ended epoch. |
| Recording the changed keys in `MapDraft` | It misses nested maps, such as a group's retained writes, which has an entry for each of 20,000 tables. |
| Compressing snapshots | The measure cannot know how well a value compresses, so the limit could not rise. |

The chosen comparison reads private fields of PCollections' trees. A version that renames them fails when the class is loaded.

## What the year needed

A bound alone would have refused the ordinary year. By calculation, its 280,000 ended epochs of 30 columns measure 11 GiB with their statistics and definitions.

| Step | Effect |
|---|---|
| Consecutive epochs share a definition, also in the encoding | 1.7 GiB less |
| Ended epochs give up their statistics in a large state | 9 GiB less |
| Decoded empty maps and small sets take no hash tables | About 1 KiB less heap for each epoch, and 300 bytes for each grant |
| A received snapshot is allocated once | The limit could rise from 70% to 75% of the heap. At 70%, with an eighth kept for tickets, `OrdinaryYearTest` was refused. |

## Wrong guesses

- The first version charged the record of a new team to `admin`. Once an administrator had filled the state, no new team could log in. A run with managers of 384 MiB found that.
- `EncodedSizes` first derived the size of a comment from the measure, which counts large strings twice. That lowered the documented limit of a commit by a quarter.
