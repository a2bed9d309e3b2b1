# ML7: six differences from PostgreSQL (four are open)

## Found by

An independent test of 0.6.0.

## Symptom

| Statement | Result | State |
|---|---|---|
| `nextval` and `currval` in a query of several rows | Each row had the last value | 0A000, by [ML4](ML4-currval-of-another-row.md) |
| `lastval` after `DISCARD ALL` | The earlier value | Fixed; `SequenceTest` checks it |
| `RETURNING old.code, new.code` | 42P01 | Open |
| `COPY (DELETE … RETURNING …) TO` | 42601 | Open |
| `ON_ERROR ignore`, with NULL in a `NOT NULL` column before the invalid value | 23502 | Open |
| Binary `COPY` with a `client_encoding` other than UTF-8 | 42601 | Open |

## Cause

The first two open ones are not implemented. `COPY` checks `NOT NULL` before it has parsed the later fields. It also passes the client encoding as an option,
which the binary format refuses.

## Fix

None was built for the four, which are all errors. Omitting the option was not chosen: PostgreSQL converts text in the binary format too, so the client would
misread UTF-8 without an error.

## Test

`ClientDifferenceTest` has an expected-to-fail test for each open one.

## Cost

None.
