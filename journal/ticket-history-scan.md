# Scanning the ticket history

A full scan of `gangway.tickets` took up to 3.9 s under load, against a target of 1 s. It read 50 pages of 2,000 tickets
in sequence, and each page is a linearizable read that waits for a Raft round trip.

Cursors are ticket counts, so the coordinator can compute all of them from the first. It now keeps ten requests pending.

The two versions ran alternately, on two coordinators of one TLS cluster, with 100,000 tickets of 550 characters of SQL.
The 32-core machine had a load average of about 250 from other work.

| Case | Sequential | Ten pending |
|---|---|---|
| A coordinator's first scan (the pipelined one had served no queries) | 1.7 s | 2.5 s |
| Idle cluster, five scans after four others | 0.72 to 1.06 s | 0.38 to 0.63 s |
| 1,900 queries per second through the sequential coordinator, three scans | 2.5 to 3.2 s | 0.66 to 1.17 s |

The last row overstates the gain, because only the sequential coordinator also served the queries.

Not built:

- Requesting all pages at once would queue up to 200 MB ahead of the grants on the same connection.
- A copy of the history on each coordinator would cost as much heap, and would not help the first scan.

## Omitting the texts

The managers now compress the SQL and error messages apart from the other fields, and a scan asks for them only if the
query reads one of those columns. The three queries below alternated on one local cluster with 100,000 tickets of 550
characters. It ran at low priority on the shared machine, whose load average was about 150.

| Query | Idle (s) | 1,300 queries per second (s) | First scan of an unused coordinator (s) |
|---|---|---|---|
| Count by state, without texts | 0.83 / 0.85 / 0.63 | 0.87 / 0.81 / 0.83 / 0.65 / 0.54 | 1.11 |
| `max(length(sql))` | 0.84 / 0.69 / 0.69 | 0.86 / 1.03 / 0.93 / 0.71 / 0.70 | |
| All rows and columns to psql | 1.29 / 1.23 / 1.17 | 1.89 / 1.84 / 1.38 / 1.43 / 1.51 | |

The guess that the texts dominate, because they are about 85% of the bytes, was wrong on loopback. Omitting them saved 12%
under load and nothing when idle. The rest was not profiled. Sending the whole table to a client still misses the target.

## Decoding on the coordinator

A profile showed that the leader spent 0.66 s of each full scan on decoding and encoding tickets, on the thread that also
admits queries. Since e7a9628 it sends the compressed blocks, and the coordinator decodes ten pages at once. The change was
not timed alone; [another entry](benchmarks-0.2.0.md) has the figures after it. Sending all 70 MB to psql still takes more than 1 s.
