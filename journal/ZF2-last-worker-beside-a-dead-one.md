# ZF2: DROP NODE needed no drain beside a dead worker, or beside another DROP NODE

## Found by

The independent test of the fix of [YD1](YD1-drop-node-without-a-drain-verifies-no-checksums.md).

## Symptom

The only good copy of a damaged segment was removed.

## Cause

The check counted dead workers, and used the coordinator's catalog.

## Fix

It counts live workers, and is part of the commit. The last live worker also verifies its files if a dead one is still a member.

## Test

`RepairProtocolTest.requiresADrainOfOneOfTwoLiveWorkersBesideADeadOne` failed while dead workers counted.

## Cost

The log record has one more field.
