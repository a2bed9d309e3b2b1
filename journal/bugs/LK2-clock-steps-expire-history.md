# LK2: a step of two clocks expired history, or made kept times unreadable

## Found by

The review of the known issues.

## Symptom and cause

Timestamps follow the leader's and a coordinator's clocks if those agree. Their common forward step therefore shortened every retention period by its size.
After a common backward step, reads get 72000 for all times up to the one that the clocks had reached.

## Fix

From cluster version 2, `CommitClock` records the latest 16 forward steps. `subtractRetention` leaves them out of a retention period, for expiry, compaction,
past reads and `gangway.table_history`. Ignoring the step in the timestamps was rejected: it looks like a restart, and `now()` would no longer name a readable time.

## Still open

- A time that the clocks showed twice names two states, so no answer is right. No fix is possible for those times.
- After a forward step and its correction, the times in between pass only once, but their commits have timestamps after the step. Reading them needs
  timestamps that are separate from wall time, with a map between the two. Segments store these timestamps, so that is a new design, and it was not built.

## Test

`HistoryFilesTest.measuresRetentionWithoutTheForwardStepsOfAllClocks`. The second open case is
`readsATimeThatPassedOnceAfterAllClocksReturnedFromAForwardStep`, which is expected to fail.

## Cost

History stays longer by the time in which all managers were stopped. A read from before the retention period sends an empty commit before it is refused.
