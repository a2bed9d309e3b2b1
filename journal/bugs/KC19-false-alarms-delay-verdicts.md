# KC19: false alarms delay the verdicts on unreachable workers

## Found by

The [run of the health checks on 400 workers](../worker-health.md).

## Symptom

Paused and cut-off machines were found after 4.5 s instead of about 1 s, and a partial partition after 8 s. Wide queries
waited meanwhile.

## Cause

`FalseAlarms` delays the verdicts on all workers by 2 to 8 s after one has proved wrong, and on 400 workers one did about
once a minute.

## Fix

Not a bug. [Failures](../../docs/architecture/failures.md) promises detection after about 1 s "or else" by the managers after
4.5 s, which held. It gives no time for a partial partition, and states this delay. It is a matter of speed, and was not
tuned.

The delay was [later deleted](../false-verdicts.md).

## Test

`HealthAggregatorTest.delaysNoVerdictAfterAFalseAlarm`.

## Cost

None.
