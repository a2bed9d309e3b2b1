# MF1: the upgrade of a busy cluster split its managers

It also covers NU1: a lowered `thread_limit` in the old log ended every manager of the new release.

## Found by

MF1: the independent test of upgrades. NU1: reading the replay for MF1. It then showed in the logs of real 0.4.0 and 0.5.0 clusters that ran 25 s of
mixed statements beside `ALTER TEAM`.

## Symptom

MF1: in six of six upgrades of one busy 0.5.0 cluster to 0.6.0, two of three managers exited with "state has diverged", at every later start too.
NU1: `NullPointerException` in `replayAdmission`.

## Cause

Entries of an earlier policy are replayed from their logged decisions, without a pass. The fields that only passes write (average use, ages, sized
vectors) stayed as in each manager's own snapshot. The first real passes then ordered the teams differently.

NU1 has the same root. The old leader had reduced a head's vector, so a lowered limit left it valid. The replay still had the whole demand, removed it as
invalid, and then could not repeat the logged grant.

## Fix

- The step to cluster version 2 derives all of those fields from the queues and grants. The first entry after 0.5.0 or earlier takes that step, since
  all nodes have stopped and there is no rollback. It also removes the old coordinators, whose replayed outboxes differ.
- A replayed grant uses the request's latest demand.
- At version 1, a manager whose pass differs from the next entry's record rebuilds its state from its snapshot with the recorded pass. The state hash
  still checks the result. Such a manager hands over the leadership, because the last pass of the previous leader is not logged.

## Options for a cluster that is already split

| Option | Verdict |
| --- | --- |
| Discard the state and catch up, as for D17 | Two of three managers would wait for a forced recovery. |
| Replay all later passes from the log | A manager that then leads cannot derive the last grants, which coordinators may hold. |
| A snapshot before each entry, to undo a pass | It would slow every cluster that has not finalized. |
| **Rebuild from the Raft snapshot at a difference** | Chosen. It costs nothing until then. |

## Wrong guesses

- "Only the scheduler differs." Real logs of 0.3.0 to 0.5.0 (about 3,000 entries each) were replayed from that release's own snapshot at every hundredth
  entry, and compared field by field with a replay from the start. The outboxes differed too. With the fix, nothing does.
- "A replayed pass needs only its grants." It left the teams' use outdated, so a restored state differed from the live one, and a second repair failed.

## Test

`BusyUpgradeTest`. The six split directories start with this release, serve under load, finalize and restart. A stop of the one agreeing manager showed the hand-over.

## Cost

- Finalizing resets the ages of queued heads once.
- While a split group converges (60 s), the loss of its agreeing manager stops admission.
- A manager whose snapshot ends exactly at a differing pass still exits, and needs an empty directory.
