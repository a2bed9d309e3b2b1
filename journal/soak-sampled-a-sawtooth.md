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

`bin/test-faults soak`, twice. In both runs the logs peaked at 16 MiB, and no heap had grown beyond its limit.

The first run shared its cores with a CI run, and failed the unchanged check of tombstones: 2,175 against a baseline of 1,459. Its audit logs show
why. The load on those cores fell, so releases rose from at most 39,488 in two minutes to 60,705, with 2,506 in three seconds. The second run, at
436bdf5c, had its cores to itself and passed.

## Cost

None.
