# NL3: parallel percentiles and windows are slow on numerics above 64 bits (open)

## Found by

An independent test during the work on 0.7.0.

## Symptom

`percentile_disc` of 10 million `numeric(30,4)` values took 723 s of CPU time, and 8.6 s with the serial plan. `rank()` over 1.3 million `numeric(38,18)` values
took 11 s, and 0.26 s with the serial plan.

## Cause

`RangeBuckets.isSupported` accepts every fixed scale. `Inequality` has no image for a boxed numeric, so the range join compares each row with every bucket.

## Fix

None was built. Refusing precisions above 18 would also take the parallel plan from wide columns whose values are small, as most sums are. The planner needs
the columns' bounds, or the join an index for such values.

## Test

`ShuffleReductionTest.joinsNoWideNumericWithTheBoundsOfBuckets` is expected to fail. It checks the plan, so a fix in the join must replace it.

## Cost

None.
