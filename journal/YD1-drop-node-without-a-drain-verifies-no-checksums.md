# YD1: DROP NODE without a drain does not verify the last worker's files

## Found by

The search for the mistake of [XO4](XO4-drain-deletes-the-only-good-copy.md) elsewhere.

## Symptom

Of two live workers, one has a damaged segment that nothing has read. `DROP NODE` of the other, without a drain, is accepted, and
the table gives 58030.

## Cause

The last worker verifies its checksums only while the catalog has a draining worker. `DROP NODE` is one catalog change.

## Fix

Open. Two designs were considered, and neither was built. If the statement started a drain, a refused or rolled back `DROP NODE`
would leave the worker draining, which cannot be undone. If it required one, it would refuse a statement that works in 0.4.0.

## Test

`LastReplicaTest.dropNodeWithoutADrainKeepsTheOnlyGoodCopy` is expected to fail.

## Cost

None.
