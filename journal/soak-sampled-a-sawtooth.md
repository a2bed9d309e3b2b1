# The soak test read the Raft log at an arbitrary point of its cycle

## Found by

A run of `soak` at 1fa27cac.

## Symptom

The growth check failed for the three managers' logs and for one manager's heap. A log's 15 samples were 11, 8, 5, 9, 7, 6, 7, 7, 5, 6, 4,
3, 3, 1 and 14 MiB. That heap's last three were 34, 32 and 46 MiB.

## Cause

A manager compacts its log at 16 MiB, and keeps a copy in its heap. The workload filled the log about as often as the test read it,
once in two minutes, so no sample of the baseline was near the peak. Without the log, that heap's last three samples are 31, 31 and 32 MiB.

## Fix

The test compares each two minutes' peak of the log, as it does for tombstones, and each heap without the log. The limits are unchanged.

## Test

`bin/test-faults soak`.

## Cost

None.
