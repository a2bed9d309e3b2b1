# PB1: VACUUM waited while all replicas of a shard warmed up

- **Found by** the independent test of restarts.
- **Symptom.** After the three holders of a shard had restarted in turn, `VACUUM` of 40 rows took 194 s instead of 1.4.
- **Cause.** Plans began to avoid workers during their warm-up. `CompactionPlanner` used no avoided worker at all, unlike the plans of queries.
- **Fix.** It prefers a replica that is not avoided, and leaves out only unreachable ones. The third user of the avoided workers, `ExternalPlanner`, already falls back to them.
- **Test.** `CompactionPlannerTest.usesAReachableReplicaIfAllAreAvoided`, which fails without the fix.
- **Cost.** None.
