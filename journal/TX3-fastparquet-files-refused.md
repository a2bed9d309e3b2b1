# TX3: files that fastparquet wrote are refused

## Found by

The independent test of assumptions about libraries and disks on 0.4.0.

## Symptom

Each is refused with "PLAIN value section does not end with its … values; leftover bytes: 8". Nothing is stored.

## Cause

fastparquet appends 8 zero bytes to each data page. Hardwood 1.1.0 requires a page to end with its values.

## Fix

Open. Hardwood's source has no setting for the check, and 1.1.0 is its newest release. The jars of 1.0.1 and 1.1.0.Beta3 lack the
check, but also the `BinaryValues` interface that the loader uses, and that check is what refuses some damaged pages. No downgrade
was built. Left to try: another Parquet reader.

## Test

`SourceFileTest.readsParquetThatFastparquetWrote`, expected to fail.

## Cost

None yet.
