# NE4: a successful backup restores nothing into an empty cluster with the same heaps

## Found by

The independent test of the [bound of the replicated state](MX1-state-fills-the-managers-heap.md).

## Symptom

With managers of 384 MiB, `restore` got 54000 for the team `pg_temp_1_2`, either for 15 tables of 1,000 columns with 12 snapshots, or for 160 such tables of five teams.

## Cause

One owner had all staged tables, and was limited like a team, to four fifths of the limit. Each copy of a snapshot has its own definition and statistics.
The refusal of a staging commit ended the restore.

## Fix

- A commit that stages or publishes present tables is checked only against the total. Staging under the saved owners would not suffice: a team that grew early
  may hold more than it could add after the others.
- The staged copies have another owner, and the teams' shares still apply to them, so they leave room for writes.
- After a refusal, `StagedCopies` discards the copies' statistics. After further ones it omits copies, which the command names. A restore that fits keeps the
  statistics, because the planner takes a column without them to have one value.

A new request for discarding statistics would need cluster version 2, which the command does not know, so a second `gangway_stage_table` for a copy does it.

## Open

Copies whose definitions alone exceed the limit are omitted. They would have to share definitions, as the epochs of one table do.
By calculation, this may affect the 240,000 copies of the ordinary year; that was not run.

## Test

`RestoreMetadataTest`. Its `restoresSnapshotsWhoseDefinitionsDoNotFit` is expected to fail.

## Cost

Copies without statistics get worse plans until `ANALYZE`. A restore of present tables, also with `--table`, may use all free metadata.
