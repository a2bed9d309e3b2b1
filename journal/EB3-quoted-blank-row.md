# EB3: the loader omitted a quoted row of spaces in a one-column file

## Found by

The independent test of the fixes of the loader. It is the remainder of [DB6](DB6-null-rows-of-one-column.md).

## Symptom

A row `" "` was skipped without a message.

## Cause

The fix of DB6 kept only fields without a character.

## Fix

Any quoted field of such a file is a row. A `""` near the top of a text column can still look like the end of a title block. That stops
the load with a message that names `--header-line`.

## Test

Two cases of `SourceFileTest.infersTypesFromAllValues` failed without the fix.

## Cost

None.
