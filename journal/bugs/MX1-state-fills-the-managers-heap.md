# MX1, MA10, MA1, MA2, MF7, MX2, MX6, MX7: the replicated state ended all managers

## Found by

The independent tests of limits, of security and of conflicts in 0.6.0. [FG2](FG2-catalog-fills-a-managers-heap.md) is the same bug for administrators.

## Symptom

All managers exited with `OutOfMemoryError`, also after a restart. Each of these sufficed with heaps of 1 GiB: reloads with snapshots (MX1, MA10), functions with long
defaults (MA1) or search paths (MF7), views of wide tables (MA2), many shard counts (MX2), the request ids of 15 teams (MX6), and dropped tables with grants (MX7).

## Cause

Coordinators checked hand-kept estimates of some fields, for some statements, and for each team alone. Writing a snapshot also made up to five copies of its encoding,
and a follower decoded a received one twice beside its own state.

## Fix

The state machine measures every commit by the record structure, and bounds the sum; see [the design](../state-memory.md). Snapshots are encoded, stored and
received in one array each. The limit is at most 4.5 GiB, which keeps that array below 2 GiB.

## Test

`StateMemoryTest`, `StateSizesTest`, `StateLimitsTest`, `SnapshotCopiesTest`, `OrdinaryYearTest` and `CatalogHeapTest`.

## Cost

- Each commit and ticket is measured.
- A snapshot is encoded twice, first to count its bytes. Large commits cause one up to eight times as often.
- A follower with a large state pauses while it decodes a received snapshot.
- The largest commit shrinks as the state grows, to about a quarter.
- In a large state, past reads are planned with the table's latest statistics.
- The log, snapshots and three messages have new fields from cluster version 2 on. The bound applies only then.
