# NO3: a worker with an empty disk showed `in_sync` just after its start

## Found by

The independent test of the operator's tools.

## Symptom

For half a second, the documented query for a rolling restart returned no row. A script that replaced disks in turn went on at once, and lost a table.

## Cause

The catalog lists a file as stored until its loss is reported. Only the managers' `FileChecks` knew that the worker had not compared its disk.

## Fix

`CheckedCatalog` reads the unchecked workers, and then the catalog. Such a worker's replica is `recovering`, and its shard degraded, if the shard has data from before
the worker's latest start without an intact inventory. `cluster upgrade` uses the same query.

Counting such a replica as unreadable was rejected: a new manager knows of no comparison for a moment, which would raise the alert for unreadable data.

## Test

`ReplicaStateTest.showsAnEmptiedWorkerInSyncOnlyOnceItHasItsFiles`

## Cost

One more read from the managers for each query of `gangway.shards`, and two for each overview of the metrics and the console.
