# Keep materialized views and SQL functions among the views

## Problem

A dbt project could not run whole, because materialized views and functions were missing. Each new kind of catalog object needs names,
owners, privileges, dependencies, renames, preconditions for concurrent commits, size limits, plan cache checks and backups. The last
features had most of their bugs where one of those was forgotten.

## Options

Only the chosen options were built.

| Question | Option | Result |
|---|---|---|
| A materialized view is | A view, and a hidden table | System tables, `VACUUM`, `GRANT HISTORY` and layout changes would show or need the hidden name. |
| | A table, and a hidden view | Renames, moves between schemas and owners would have to be repeated on the hidden one. |
| | A table with a query field | The index of dependencies would have to cover tables, and a rename would change the schema version of other tables. |
| | **A table and a view with one id and name** | Chosen. Reads see an ordinary table. The editor of definitions changed in five places. |
| A function is | A new kind of object | Every item of the list above would need new code. |
| | **A view with parameters, named by its signature** | Chosen. Only the lookup of overloads is new. `EXECUTE` is stored as `SELECT`. |
| Arguments are bound | By substitution in the bound tree | In a body, `sum(parameter)` would become an aggregate of the caller's query, and a window call could land in a subquery. |
| | **By nodes that lowering replaces** | Chosen. Constants still reach the scans, and so select shards. |
| A body's names resolve | At its creation, as a view's do | dbt drops each old table with `CASCADE`, which would drop the functions that read it. |
| | **At each call** | Chosen, as for PostgreSQL's string bodies. |
| A dbt model gets its key by | A macro that replaces the adapter's `create_table_as` | It would copy the adapter's code, and miss materialized views. |
| | `ALTER TABLE` in a hook after the model | It copies every row again, and cannot run in dbt's transaction. |
| | **A setting, in a hook before the model** | Chosen |

## Traps

- Lowering computes a shared value "where it is first used". For a volatile argument, that was inside the body's subquery, once for each
  of its rows. Such a value is therefore registered only after the body has been lowered.
- An administrator's refresh with its own privileges would store rows that the owner may not read, for example through a function or
  `gangway.tickets`. The refresh runs as after `SET ROLE`.
- Searching the catalog for every call would add lookups to each cached plan. A function therefore cannot have parameter types that a
  built-in function of its name accepts, and only calls that no built-in function takes search the catalog.

## approx_count_distinct

Column statistics already had a HyperLogLog sketch, so the aggregate shares its code and adds an exact form for small groups. DataSketches
was not used: it would hash each value a second time, and its default estimate depends on the order of the rows.

## Measurements

Medians of seven runs through psycopg, in ms, on a table of 10 million rows. Three workers shared 8 cores of a busy machine, with the result cache off.

| Feature | With it | Without it |
|---|---|---|
| A sum over an arithmetic function, against the written expression | 8.9 | 8.9 |
| A sum over a function that looks up a rate, against the left join | 30.8 | 30.9 |
| `SELECT add_tax(1)`, against its expression. The call synchronizes the catalog. | 1.9 | 0.8 |
| `REFRESH` of 1,000 groups, against its query | 22.4 | 13.5 |
| `QUALIFY`, against a filter on a subquery | 19.5 | 19.1 |
| `lag` with `IGNORE NULLS`, against plain `lag` | 159 | 147 |
| `approx_count_distinct` of 2 million strings, against `count(DISTINCT)` | 39 | 274 |
| The same for 2 million integers | 13 | 47 |
| The same for the strings, in 1,000 groups | 293 | 497 |

The real dbt adapter found what the tests against PostgreSQL had missed: it calls a function by three names, with the database.
