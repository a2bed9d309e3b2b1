# Plan once per statement shape, schedule once per execution

## Problem and evidence

Month-end close has 6,000 queries from 17 templates, nearly all with different literals, and about 48 core-seconds for
everything. A lookup should take 3 ms end to end. Shards, replicas and the vector depend on the literals, so a finished
plan cannot be reused.

## Options

Measured in one JVM against a fake catalog with declared statistics. "Lookup" joins three tables for four keys; "wide"
joins three tables over all shards, with a shuffle and a top-N. The machine had 32 cores and a load average near 90, so
the first row, which is the median wall time of 1,000 plans, is inflated. The others are the caller's CPU time per
statement from SQL text to vector, in three rounds.

| Option | Workers | Lookup (µs) | Wide (µs) |
| --- | --- | --- | --- |
| Analyze and optimize every statement | 4 | 8,888 | 5,579 |
| Cache a parameterized template | 4 | 15-17 | 20-21 |
| | 400 | 24-29 | 161-201 |
| | 1,000 | 32-35 | 380-414 |

The uncached lookup ran first and includes more JIT warm-up. A cache by exact text was not built: it would almost never hit.

## Decision

Cache the template. It is optimized for the first execution's values, so an atypical first value could fix a bad join
order for everyone. Each execution therefore estimates its scans again, which it needs for thread counts anyway, and uses
a template only within a factor of 4. That also replaces invalidation on table growth. Name lookups are recorded and
repeated, which replaces invalidation on DDL and works inside transactions.

`LIMIT $1` is pinned to its value, so that plan nodes hold plain numbers. Paging with `OFFSET` optimizes once per page.

## Wrong guesses

- Calcite's first-plan cost was expected to be its generated metadata handlers. We query no metadata and Janino is never
  loaded, yet the first plan loaded 1,157 classes of `org.apache.calcite.rel`. We had referred to `CoreRules`, which
  instantiates every rule, and now name our five rules directly.
