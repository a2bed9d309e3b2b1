# MX4, MX6: request ids stopped a feed, and ended the managers

## Found by

The independent test of memory.

## Symptom

A feed with request ids got 53000 after 264 large commits, or after 7 hours of small ones (MX4). The ids of 15 teams, each within its limit, ended managers with 1 GiB (MX6).

## Cause

An id kept objects for its key, its parameter types, its first 17 statements and each later change of the command tag: 1.3 KB to 170 KB. Nothing limited the sum.

## Fix

From cluster version 2 on, a commit sends a `StatementSummary`. It groups the tags by the statement's first keyword, which a repeat knows, so a feed takes a bit for each deletion and none for an upsert.
`PackedRequests` stores it behind a 24-byte header in one of 16,384 immutable arrays, and shares the parameter types among commits. A team may hold 128 MiB, and `StateMemory` bounds the sum by the smallest heap.

Measured in one JVM on a loaded machine, with 60 teams at one commit a second for 25 hours (5.2 million live ids):

| Commits | Heap | Snapshot | Lookup, insertion and expiry | Capture, encoding and restore of a snapshot |
| --- | --- | --- | --- | --- |
| Any number of upserts | 246 MB, 47.6 B per id | 243 MB | 23 µs | 8, 258 and 643 ms |
| The same, but 12 teams commit 4,000 changes, a third of them deletions (229 B per id) | 435 MB | 432 MB | 31 µs | 2, 890 and 626 ms |

The accounted size was within 0.5% of the heap. An HTTP write keeps its ticket as the answer to a repeat, so its id still takes about 500 bytes and its text.

## Options that failed

On paper: a hash index beside a log needs a rebuild at each restore and pauses to grow. Sorted chunks for each user make a lookup linear in a busy user's ids.
One stream of tags for all statements costs two bits for every change.

## Test

`RequestIdTest.largeCommitsWithVaryingTagsTakeLittleMemory`, `PackedRequestsTest` and `StatementSummaryTest`.

## Cost

A transaction that differs from the committed one after its first statement now mostly fails at its commit, and not at that statement. Ids expire up to a second later.
