# MA9: a denied result became readable when the new owner dropped the table

## Found by

The independent test of access control and erasure on 0.6.0.

## Symptom

A team queried its table over HTTP, and the table went to another team. The download got 403, and 200 again after the drop. Views and `PURGE` behaved alike.

## Cause

For a dropped relation, `ResultSource` trusted the ownership at the time of the query.

## Fix

The reader must also act for the relation's last owner. A table's history has that owner. For views and purged tables, each coordinator notes it in `DroppedRelations` as it applies the drop. An unknown owner means a refusal.

## Rejected options

Marking the stored results at a transfer: their holder may lag behind the coordinator that serves the download.

## Test

`AccessLifetimeTest.checksTheLastOwnerOfADroppedRelation`

## Cost

Up to 50,000 entries on each coordinator. One that has started since the drop of a team's own view or purged table refuses that result.
