# MU4: a nextval default was not bound to its sequence

## Found by

The independent test of stored SQL.

## Symptom

The default followed the inserter's `search_path`, pg_dump's spelling started a new sequence, and the sequence could be dropped and recreated under it.

## Cause

The name was stored as text, and the parser dropped its schema.

## Fix

`SequenceDefaults` stores each name with its schema, and needs the privilege of `nextval`. After each `DROP` and `ALTER`, it rewrites the defaults on a moved sequence, and
refuses the drop of a used one, or drops the defaults under `CASCADE`. [NB1](NB1-upgrade-moves-a-default.md) has the rule for the names of 0.6.0, and [NB2](NB2-sequence-references-follow-the-name.md) the later design.

From cluster version 2, a new reference and the drop or move of its sequence conflict in either order. The reference has `RequireSequence`. The drop has `RequireSequenceMentions`,
for which the managers search the stored texts for the name, since they have no parser.

## Options that failed

Storing the table's id would break backups, which give tables new ids.

## Test

`SequenceTest.defaultStaysBoundToItsSequence` and `defaultNeedsAnExistingSequence`; `SequenceNamesTest` for the names of 0.6.0;
`SequenceReferenceTest.newReferenceConflictsWithTheRemovalOfItsSequence`.

## Cost

The drop or move of a table with a sequence scans all defaults and views, also on the managers.
