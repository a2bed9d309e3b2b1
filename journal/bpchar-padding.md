# Keep the padding of a character(n) that meets another string

## Problem and evidence

A `character(n)` is stored without trailing spaces, and its type's length restores them on output. Comparing, hashing
and grouping are then those of text. But `coalesce(code, 'x')`, a `UNION` of two lengths and `max(code)` have the type
`bpchar` without a length, so in 0.2.0 they lost the padding: `octet_length(coalesce(code, 'x'))` was 1 for a `char(3)`
that holds `a`, and PostgreSQL gives 3. `max` hid the same fault by keeping the length, which `CREATE TABLE AS` then
imposed on later rows.

## Options

| Option | Right for | Cost |
|---|---|---|
| Keep the length in the common type | One length and no literal. `coalesce(code, 'x')` would pad `x` too. | None |
| Store the padding of every `character` value | Everything | Every comparison, key and shard hash must trim, and stored data changes. |
| Store the padding only if the type has no length, and compare such values by a sort key | Everything but the cases below | A cast where a `character(n)` becomes `bpchar`, and another where that is compared |

## Decision

The third. The pass that already compares jsonb by a sort key, `SortKeyComparisons`, now also casts `bpchar` to text
wherever it is compared, sorted or grouped. Columns of one length, which is nearly all use, run as before. `padding.slt`
runs on PostgreSQL too.

Two cases remain. `mode()` of a `bpchar` without a length returns the value without its padding, and a recursive `UNION`
without `ALL` refuses such a column.

## Wrong guesses

- *Only comparisons need the key.* A hash join casts both sides to their common type, which for `char(3)` and `char(5)`
  would now pad them differently. Join keys use text instead.
- *A cast to text tells equal values apart*, as it does for `1.0` and `1.00`. It trims, so a correlated subquery was
  evaluated once for `'a'` and `'a  '`. The test against PostgreSQL found it; the domain now uses the output text.
