# KC9: Calls without checkpoints can stall another team (open)

## Found by

`NoisyNeighborTest` at ten times its size, for 0.4.0.

## Symptom

Another team once waited 2.7 s beside computation on all cores. That run was not repeated, and its cause is still unknown.

## Cause

One mechanism is confirmed. A worker has one spare carrier, which serves only light teams. If calls without checkpoints
([KC3](KC3-call-without-checkpoint.md)) of one team hold all cores, and one of a second team takes the spare carrier, no
third team runs until a call ends.

## Fix

None was attempted. A spare carrier for each team would remove this case, but lifts the bound of `--cores` on running
drivers.

## Test

`CpuSchedulerTest.runsLightTeamBesideTwoTeamsWithoutCheckpoints` is expected to fail.

## Cost

None.
