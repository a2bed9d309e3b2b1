# Serve PostgreSQL clients without slowing short queries

## Problem and evidence

A coordinator holds 3,000 connections whose queries take a few milliseconds, and must also stream results of millions of
rows, notice clients that vanish while queued, and answer catalog queries that no one can list in advance. Python drivers
upload a table as one `INSERT` per row.

Only the chosen options were built. The costs of the others are estimates.

## Options

| Question | Option | Cost |
|---|---|---|
| Threads | An event loop that hands statements to a pool | Two hand-overs per query (estimate), and every wait becomes a callback. |
| | **A virtual thread per connection** | No preemption, so encoding, `COPY` parsing and local plans yield explicitly. |
| Disconnects | A second, reading thread per connection | One hand-over per request (estimate). |
| | Poll each waiting socket | 12,000 reads per second for 3,000 queued clients at 250 ms (estimate). |
| | **One blocking read-ahead, started when a request is 500 ms old** | Nothing for short requests. A disconnect in the first 750 ms is seen late. |
| Catalog freshness | Synchronize with the managers before each analysis | One more Raft commit per query. |
| | **Analyze on the replica; synchronize on an error; check again after the grant** | A query that races with a schema change runs twice. |
| Row-by-row inserts | A ticket per statement | 5,000 grants, and 5,000 files per replica. |
| | Hold one grant for the transaction | An idle transaction would hold threads. |
| | **Evaluate on the coordinator and buffer until the rows can be observed** | A full queue is reported by the commit, not by the `INSERT`. |
| Object identifiers | A replicated counter | An identifier would change between a transaction's own view and its commit. |
| | **A 31-bit hash of the 64-bit relation id** | Creation skips an id whose hash is taken. Concurrent creations collide with probability 2^-31. |

## Measurements

`SELECT *` of 10,000,000 rows (bigint, integer, numeric(12,2), date, timestamp, text), text format, 856,676,280 bytes from
both servers, read by a client that discards them. The runs alternated on 32 shared cores with a load average near 90, so
only the ratio means anything. PostgreSQL was a shared, untuned instance with the table just written and vacuumed.

| Server | Seconds |
|---|---|
| Gangway, 4 workers | 4.14, 3.69, 3.49, 3.61 |
| PostgreSQL 18 | 6.10, 6.71, 6.86, 6.64 |

The connection's thread is the bottleneck: 61% of the coordinator's samples are in formatting dates, timestamps and
digits. Formatting two digits per division, or batches in parallel, is the next step.

## Decision

The options in bold. Thread wake-ups dominating a profile of short queries would reverse the first.

## Wrong guesses

- The first read-ahead used one lock for the socket and for the bytes already received. Review showed that a second
  read-ahead could then block the connection's thread while its next message lay in the buffer.
- Views first referred to tables by name, and a rename under a view was refused. dbt replaces a table by exactly that
  rename, and a new table earlier in the search path would have changed a view's answer. A view now records what each
  name meant when it was created.
- A password change first replaced the whole user record. Left open in a transaction, it could have restored a team
  membership that an administrator revoked meanwhile.
