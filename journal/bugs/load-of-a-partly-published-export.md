# Load no part of an export that finishes during the listing

## Symptom

`COPY FROM 'export/part-*'` succeeded with the rows of one file of several, beside the export that wrote them.

## Cause

The load listed the files, and then looked for `INCOMPLETE-EXPORT.parquet`, which the pattern's prefix excludes from the listing. The export finished in between.
A listing of several pages has the same gap with any pattern.

## Fix

For each export among its files, the load looks for the marker and then lists that export's files again. A file that the first listing lacked gives 55000.
Looking for the marker before the listing as well would not do, because a whole publication can fall between the two. `ObjectCopyTest` fails without it.
