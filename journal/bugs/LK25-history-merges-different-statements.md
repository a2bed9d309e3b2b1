# LK25: the history recorded different statements under the text of the first

## Found by

The review of the documented limits of 0.6.0.

## Symptom

From a transaction's 33rd row, every insert into a table counted as a repeat of the previous one. A batch of over 32 texts showed only its first constants.

## Cause

The bound on the number of rows ignored the texts.

## Fix

Statements share a row only if they differ in constants and comments alone, and the row then has `?` for each constant. Beyond 256 shapes in a transaction, the text says that the statements differ. The constants of such a load are not recorded, just as parameters and the rows of `COPY` are not.

## Rejected options

A row for each text makes the history a second copy of every load with literals. A dump of a million inserts would exceed the team's 32 MiB of waiting rows, and could not commit.

## Test

`QueryHistoryTest`: `manyInsertsShareARowOnlyUnderATextThatDescribesEach` and `pipelineOfManyTextsOmitsTheConstantsThatDiffer`

## Cost

From the 33rd row, one more pass of the lexer over each insert whose text differs from the previous one.
