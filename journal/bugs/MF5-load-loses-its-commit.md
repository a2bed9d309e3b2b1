# MF5: gangway load reported a failure although it had stored its rows

## Found by

The independent test of faults.

## Symptom

The coordinator died between the commit and its reply, so the repeat of the load doubled the rows. `gangway restore` had the same fault.

## Cause

The commands took every exception of `COMMIT` for a rollback.

## Fix

`CommitResolver` commits under a random request id. After a lost reply it reconnects, and commits an empty schema change with that id. 23505 means that the load committed; success means that it
did not, and never will. After 30 s without a coordinator, the message says that the outcome is unknown, and prints that statement.

## Options that failed

A mere lookup of the id would miss a commit that is still on its way.

## Test

`LostCommitTest`.

## Cost

One request id for each load.
