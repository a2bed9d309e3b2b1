# YS6: the files of a manager that stopped during its catch-up are not repaired (open)

## Found by

The independent test of the fixes of [KS2](KS2-recovery-from-long-absent-manager.md) and [VH1](VH1-drop-node-skips-wait-for-manager.md).

## Symptom

A manager is down for 30 s while a table is rewritten. It returns, stores the leader's snapshot, and is killed. Each worker then loses
its disk in turn. After a forced recovery from that manager, the table gives 58030.

## Cause

`RecoverableLog` can select any state of the first 10 minutes, but `LogEndTracker` retains only the writes of the first 10 s. Workers
keep the later files, and nothing repairs them.

## Fix

None yet. With `ACKNOWLEDGMENT_TIMEOUT_MILLIS` at 11 minutes, the case recovered the whole table on real processes. That change was left
out: whenever a manager is down, it puts 10 minutes of replaced writes into the catalog and into each manifest of their table, and it
removes the bound of `retainsOneOldCopyOfATableForEachManagerThatIsDown`. Four sessions committed 7,173 inserts in 90 s with it and
9,492 without, but in one run each on busy cores. The full 10 minutes were not measured.

Two other designs were not built. An absence timeout below 10 s makes every restart of a manager an absence, after which a recovery
omits what it had fetched. Extending the retention up to a number of files would leave busy clusters exposed.

## Test

`StorageProtocolTest.recoversFromAManagerThatStoppedDuringItsCatchUpAfterEachWorkerWasLost` is expected to fail.

## Cost

None.
