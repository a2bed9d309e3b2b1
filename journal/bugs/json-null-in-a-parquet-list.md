# Keep a JSON null in a Parquet list

## Symptom

An exported `jsonb[]` with the element `'null'` loaded with SQL's NULL in its place.

## Cause

A list of JSON differs in type from `jsonb[]`, so it went through the converter for people's text, to which `null` is a spelling of NULL. A scalar did not.

## Fix

The server converts a list of text or JSON to an array of JSON, as it does a scalar. `ObjectCopyTest` fails without it.
