# MB9: the console shows nothing new without the managers (open)

## Found by

The independent test of the console of 0.6.0.

## Symptom

While the managers are down, the overview has no age, and navigation fails.

## Cause

Each request is authenticated against the latest catalog, so that a revocation applies at once. That waits for the managers. Only a local cluster's users
without `CREATE USER` skip it, and the existing browser test uses such a user.

## Fix

None was built. Authenticating against the replica, as `/metrics` does, would show statement texts to a user who was dropped during a partition.

## Test

`MaintenanceWithoutManagerTest.servesTheLastOverviewToANamedUser` is expected to fail.

## Cost

None.
