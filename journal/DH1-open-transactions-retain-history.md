# DH1: Open transactions retain write history on a coordinator (open)

## Found by

A test of the fix of [DA1](DA1-write-history-ends-managers.md) with many snapshots.

## Symptom

A snapshot was opened, and left open, after each `MERGE` of a million rows. The 27th `MERGE` ended a coordinator of 256 MiB.
The managers were not affected. With one snapshot, all 40 succeeded.

## Cause

An open transaction refers to the catalog version that it read, including that version's write histories of up to 64 MiB. Versions
share a history only until the managers reduce it.

## Fix

None yet, and none was tried. A snapshot does not need the histories of its version, but removing them visits every table at each
`BEGIN`. From the code, an idle `READ COMMITTED` transaction retains its last version too, so both need the histories to be
kept outside `Table`, which changes the stored format.

## Test

`WriteHistoryHeapTest.mergesIntoManyTablesBesideASnapshotOfEachVersion` is expected to fail.

## Cost

None.
