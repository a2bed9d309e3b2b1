# KC3: A call on one huge value cannot be canceled (open)

## Found by

The audit of the promises for 0.4.0, by reading (also KQ9).

## Symptom

With a timeout of 0.5 s, `initcap` of a 60 MB text kept its thread for 2.3 s. The time grows with the value, so threads can
outlast a cancellation, and the 10 s after the crash of a coordinator. `sqrt`, `ln` and `gcd` of numerics with 130,000
digits had all released theirs after 0.7 s.

## Cause

Only loops whose work grows faster than their input pass checkpoints. Linear ones, and calls into the JDK, pass none within
a value.

## Fix

None was attempted. It needs a checkpoint in every text function, codec and hash, and the JVM cannot stop a thread
otherwise.

## Test

`LongCallTest.passesCheckpointsWithinOneHugeValue` is expected to fail.

## Cost

None.
