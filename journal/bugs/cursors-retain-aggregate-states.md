# Cursors retained the result cache's aggregate states

## Found by

An independent review of the result cache, confirmed with heap histograms of a running coordinator.

## Symptom

40 open cursors with one row each held 270 MB of a coordinator's heap. No quota counted it, and `VACUUM` did not free it. One
connection may have 1,000 cursors, so it could exhaust the heap.

## Cause

Tasks return their partial aggregation's output inside their reports. A statement keeps its reports, for its statistics, until its
cursor is closed. After a hit, it also kept a reference to the whole cache entry, even when that had been evicted or erased.

## Fix

An attempt takes the outputs out of each report as it arrives, and reserves their memory in the cache, under the team's share. A hit
keeps no reference to its entry.

## Test

`ResultCacheTest.openCursorsRetainNeitherEntriesNorAggregateStates`
