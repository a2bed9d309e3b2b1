# YL4: a PyArrow file to which fastparquet has appended is refused (open)

## Found by

A lead of the work on the loader, then reproduced on a cluster.

## Symptom

The load fails with "leftover bytes: 8", and stores nothing. A file that fastparquet both created and extended loads.

## Cause

`FastparquetFiles` removes that writer's padding if `created_by` names it, and an append keeps the first writer's name.

## Fix

Open, and not attempted. Nothing in the format says who wrote a row group. Removing trailing zeros from every file would refuse
valid pages that end in a zero, so a fix needs Hardwood to accept padding.

## Test

`SourceFileTest.readsPyArrowFileThatFastparquetAppendedTo` is expected to fail.

## Cost

None.
