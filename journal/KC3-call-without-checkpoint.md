# KC3: A call on one huge value cannot be canceled (partly open)

## Found by

The audit of the promises for 0.4.0, by reading (also KQ9).

## Symptom

With a timeout of 0.5 s, `initcap` of a 60 MB text kept its thread for 2.3 s. The time grows with the value, so threads can
outlast a cancellation, and the 10 s after the crash of a coordinator. `sqrt`, `ln` and `gcd` of numerics with 130,000
digits had all released theirs after 0.7 s.

## Cause

Only loops whose work grows faster than their input passed checkpoints. Linear ones, and calls into the JDK, passed none within
a value.

## Fix

The longest time between checkpoints was measured once for each of 41 calls, on values of up to 140 MB, and stack samples
named the slow loops. Those now pass checkpoints.

| Call | Before (s) | After (s) |
|---|---|---|
| `initcap`, `upper`, `lower`, `reverse`, `translate`, `replace`, `lpad` | 0.7 to 1.4 | up to 0.3 |
| Regular expressions on text outside ASCII | 0.7 to 2.2 | up to 0.2 |
| `jsonb_pretty`, `jsonb_strip_nulls`, sorting `jsonb`, parsing an array | 1.9 to 2.7 | up to 0.2 |
| A `SIMILAR TO` pattern | 2.5 | 0.7 |
| `to_jsonb` of a text | 1.6 | 1.1 |
| `sha512` of a text cast to `bytea` | 3.7 | 1.3 |

Open: single calls into the JDK, such as the conversion between UTF-8 and `String`, hexadecimal decoding and digests. Each
would need a version that works in chunks.

## Test

`LongCallTest.passesCheckpointsWithinOneHugeValue` fails for all 11 calls without the fix. `passesCheckpointsWithinADigest` is
expected to fail.

## Cost

One addition and comparison for each iteration. Its effect on short values was not measured.
