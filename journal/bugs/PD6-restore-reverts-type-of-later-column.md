# PD6: RESTORE TABLE reverts the type of a column that was added later

- **Found by** the independent test of restores. 0.6.0 has it too.
- **Symptom.** A column is added as `int DEFAULT 5` and converted to `numeric(10,2)`, both after the snapshot. The restore makes it `int` again, so a later insert of 0.75 stores 1.
- **Cause.** `RestoredColumns.addLaterColumn` restores the type with which the column was added, so that it holds its original value exactly.
- **Open.** No fix was tried. The present type should stay where the value survives the cast and the cast back, as `addRestoredColumn` checks for other columns.
- **Test.** `PastDefinitionTest.restoreKeepsTheTypeOfALaterColumn` is expected to fail.
