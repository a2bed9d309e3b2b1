# Compare the storage layout and the operators with PostgreSQL

## Problem and evidence

`LargeTableTest`'s grammar was older than clustering, value indexes, date domains, period joins and the new `DISTINCT` and window operators.
Its tables had no date in arrival order, and its filters no equality. So it passed without reaching that code.

## Decision

The grammar now has dates with late rows and NULLs, three time zones, `CLUSTER BY`, `VACUUM FULL`, filters on functions of dates, grouping sets, window frames, and joins of a
few rows with derived tables. CI runs 62 queries. Longer campaigns vary `gangway.large.rows`, because PostgreSQL takes most of the time.

| Commit | Rows | Queries | Differences |
|---|---|---|---|
| 9e37bcf, whose engine is that of 0.3.0 | 160,000 | 1,860 | Tables that lacked 216 rows after their writes, and one error 53200 |
| 7685c60 | 160,000 | 1,240 | One wrong answer, three errors 53200, one documented refusal |
| 7685c60 | 20,000 | 1,550 | None |
| 3ff0ddf | 5,000 to 160,000 | 18,104 | One more of those errors 53200 |
| 8c98dae | 30,000 and 160,000 | 2,476 | None |
| a06ede7 | 12,000 | 3,100 | None |
| 3aca435 | 8,000 to 160,000 | 5,704, and 56,000 of `RandomQueryTest` | None |

- **The wrong answer was in release 0.3.0.** A block stores NULL as the value after its maximum. A block that overlapped two ranges of a date filter was tested by its decoded
  values, without their null flags. It took a block with NULLs, two ranges, and a maximum inside the second. No storage test had such a domain. Fixed in 3ff0ddf.
- The missing rows had the same cause: their seed fails at 9e37bcf, and passes with only that fix applied. That report was read an hour late, because the first half of its run had been clean.
- Several `DISTINCT` aggregates under grouping sets failed on 32 MB workers instead of spilling; see [DISTINCT sets](distinct-sets.md).

Two wrong results in 3,100 queries showed that a clean run of 900 proves little. A JaCoCo run of the unit and SQL tests, with the agent in the nodes too, then listed the lines of the
data path that no test reached. Most needed over a million rows: partitioned `DISTINCT` codes, sorted runs in memory and recursive spilled joins. Of 35 queries written for
them, on 1.5 million rows with 2 GB and with 48 MB of memory, 34 agreed with PostgreSQL. The other took a percentile of intervals that are equal but spelled differently, such as
1 day and 24 hours, and its checksum varied from run to run. Another 46, for rule tables, id ranges and computed join keys, agreed at 3aca435.

## What failed

A correlated subquery above a right join kept PostgreSQL busy for over 25 minutes, and with it the test. The rule is now linear, and PostgreSQL has a timeout of 30 s.
