# The query history omitted prepared statements, and kept some secrets

## Found by

An independent review of roles and the query history, confirmed on a running cluster.

## Symptom

`PREPARE p AS DELETE ...; EXECUTE p(7)` left only `EXECUTE p(7)`, with the parameter's value and without the statement. A failed `ERASE TICKETS` stored the value that it
was to erase, and a failed `COPY` or `CREATE LOCATION` stored pasted credentials.

## Cause

A successful `PREPARE` is not recorded. Redaction knew only keywords, and only after the errors of an unknown option, which a missing table or privilege precedes.

## Fix

`EXECUTE` is recorded with the prepared text, as the protocol's prepared statements are. Every failure is cut after `ERASE TICKETS`, and at credentials in or after an `s3://` URL.

## Test

`QueryHistoryTest.recordsTheTextOfAnExecutedStatement` and `RecordedTextTest.failureKeepsNoSecret`
