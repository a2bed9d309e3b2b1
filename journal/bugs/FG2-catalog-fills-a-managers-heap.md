# FG2: an administrator's definitions could fill a manager's heap

## Found by

The independent test of large commits. It is a remainder of [TA5](TA5-large-commit-ends-managers.md).

## Symptom

Two administrators' sessions each replaced 40 comments of 1 MiB in a transaction, eight times. A manager of 1 GiB ran out of heap, and again after
its restart. In one run with faults, all three did. With 12 comments, or with the same bytes in comments of 100,000 characters, none did.

## Cause

Administrators were exempt from the limit of definitions, and the limit of a commit ignored the size of the catalog. Probably G1 also needs two regions
for each such string.

## Fix

That of [MX1](MX1-state-fills-the-managers-heap.md), which has no exemption, and counts large strings twice in the heap. The limit of a commit follows the free heap.

## Test

`CatalogHeapTest.refusesAnAdministratorsDefinitionsBeforeTheManagerExits`, which adds comments one at a time.

## Cost

See MX1.
