# Refuse an export under the key of an object

## Symptom

After `COPY t TO 's3://lake/a.parquet/'`, no listing showed the object `a.parquet`, so a load of its directory missed its rows. `WRITE` promises never to remove an object.
The error for a URL without a final slash invites exactly this statement.

## Cause

S3's keys are flat, but SeaweedFS keeps them as paths, and turned the file into a directory. The export checked only for objects under its prefix.

## Fix

An export gives 58P02 if a part of its URL below the location is the key of an object that is not empty. `ObjectCopyTest` fails without it.
