# ML8, MY7, MF8, NL1, ML6: the loader stored other values than the file had

## Found by

The independent tests of clients and of loads.

## Symptom, cause and fix

| Id | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| ML8 | NULL became `''` in a `text NOT NULL` column. | `appendEmpty` had that undocumented exception. | 23502, as for other types and for `COPY`. |
| MY7 | The directory `region=` loaded as NULL. | The empty string stood for Hive's marker of NULL. | The two values are distinct. |
| MF8 | With a column list, the file's `margin %` went to `margin`, although the table had both. | Workers knew only the listed columns. | The plan names the others too, from cluster version 2. |
| NL1 | The row `2,1,250.00,` under three names stored 1 and 250.00. | Any row could have extra empty fields. | All rows must have the same extra fields. |
| ML6 | `1234.0` was refused in a serial column. | The JDBC driver names its type `bigserial`, which fell back to text. | Those names are mapped. |

The independent test of these fixes found three more:

| Id | Symptom | Fix |
| --- | --- | --- |
| NA1 | The directory `store=berlin` was dropped, because the file had `Store #`. It is MF8's mistake in another function. | Both names must mean the same column of the table. |
| NA2 | After the fix of MY7, `--null ''` no longer applied to `region=`. After that of ML8, nothing loaded pandas' empty strings into `NOT NULL`. | Partition values follow `--null`, and `--keep-empty-strings` covers those columns. |
| NA3 | NL1 remained for a file of one row. | The other files with that header count too. |

NL1 remained if *every* row had a delimiter in an unquoted value and an empty last column, as with a decimal comma. Such a file cannot be told from one whose rows end with a
delimiter, so it is refused unless one row has no two adjacent unquoted fields (see PA8). `--pad-rows` states the other reading. Guessing from the values was rejected: `Doe,Jane` and `12,50` are also ordinary pairs of columns.

## Test

`SourceFileTest` (ML8, MY7, NL1, NA1 to NA3), `ObjectCopyTest.columnListDoesNotRedirectTheColumnOfAnUnlistedOne` and `LoadCommandTest.readsNumberFormsIntoASerialColumn`.

## Cost

A CSV file in which only some rows end with extra delimiters is refused. One in which all rows but the header do mostly needs `--pad-rows`.
