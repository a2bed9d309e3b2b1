# KS11: changing the managers needs a forced recovery

## Found by

Reading the manual of 0.4.0.

## Symptom

If the operator compares fewer than a majority of the old logs, the commits after the end of the chosen log are lost.

## Cause

The group is fixed, and `gangway recover --managers` forms a new one from one log.

## Fix

Not a bug. The manual promised no loss only if a majority was
compared. That holds: a confirmed commit is in a majority of the logs, so the latest log of any majority has it, which is
Raft's rule for elections. The command changes nothing without `--accept-data-loss`. The group can now also
[change while it runs](../manager-changes.md).

## Test

None was added. `ManagerFaultTest.recoverFormsNewGroupFromOneSurvivor` covers a recovery at the same addresses.

## Cost

None.
