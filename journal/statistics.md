# Keep statistics current without reading deleted rows

## Problem and evidence

Writes only added to a column's statistics. After an `UPDATE` filled a NULL column of 3 million rows, the NULL count still
equalled the row count, and a filter on half of the rows was estimated at one row. `ANALYZE` did nothing.

## Options

Only the chosen ones were built.

| Option | Cost | Result |
| --- | --- | --- |
| Subtract the deleted values | A `DELETE` reads every column, and sketches and bounds cannot subtract | Rejected |
| Statistics per segment | 300 bytes for each column of each segment in the catalog, and stale until compaction | Rejected |
| Scale the counts by the share of rows that remain | None | Chosen for writes |
| `ANALYZE` as a rewrite | Writes the table three times | Rejected, but a compaction of a whole table replaces the statistics |
| `ANALYZE` as a query with one aggregate per column | One parallel scan, admitted like any query | Chosen |

## Decision

Scaling is exact when a statement replaces all rows, and right on average for random ones. It keeps old bounds and distinct
counts after a range is deleted, until `ANALYZE`. Bad plans after routine retention would justify running it automatically.
