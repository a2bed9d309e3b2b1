# Review of the client interfaces

The review covered the PostgreSQL protocol, TLS and SCRAM, HTTP, backup and packaging of 0.1.0, and was not made by their
author. It also followed the deployment guide on three machines, from the archive to a restore.

## Fixed

| Finding | Fix | Test |
|---|---|---|
| Views of team `admin` skip the privilege check. An ordinary member of that team could create one, and did read another team's table through it. | Only administrators act for that team. A check at `CREATE VIEW` would have missed later revocations. | `ClientSecurityTest` |
| Passwords could be guessed at any rate, and failures were not logged. | `LoginLimiter` | `LoginLimiterTest`, `ClientSecurityTest` |
| SCRAM had no channel binding, and libpq's default `sslmode` does not verify the server. | `SCRAM-SHA-256-PLUS`, and refusal of a downgrade | `ScramExchangeTest`, `ClientSecurityTest` |
| Connections ended without TLS's `close_notify`. This seemed harmless, but psycopg's `cancel_safe` raised "unexpected eof" after a successful cancellation. | It is sent. | `ClientSecurityTest` |
| The salt of an unknown user was random per process, so two coordinators' answers showed who exists. | It derives from the node key. Deriving it from `admin-password` would allow offline guesses of that password. | None |
| The connection limit counted only sessions, and the JDK's HTTP server has none by default. | Limits on both ports | `PostgresServerTest`; none for HTTP |
| `SO_KEEPALIVE` alone sends its first probe after two hours on Linux. | A lost client's session ends after five minutes. | `ClientSocketTest` checks the options |
| Without systemd, all users could read a data directory, with its rows and password verifiers. | Mode 700 | `ClientSecurityTest` |
| The archive recorded its builder's user id, which `tar` run by root restores. No test ran the archive. | Owner 0 | `InstallationTest` |
| The error for an unwritable data directory did not name the option. | It does. | `InstallationTest` |
| In the guide's example, `GRANT … ON ALL TABLES` precedes the first table, so the second team could read nothing. | `ALTER DEFAULT PRIVILEGES`, stored as table privileges in the schema's attributes, which changes no stored format | `ClientSecurityTest` |
| `restore` did not compare its row counts with the manifest. | It does, before the commit. | Only the passing case, in `BackupTest` |
| Logs were partly free text, and had no size limit. | Logback with a logfmt layout and rotation | `LogConfiguratorTest` |

Logback cannot rotate a file whose path contains `%`, and reports nothing. Escaping it as `\%` did not help, so such a path
is refused.

## Left

- The login limit is per coordinator, user and address. It does not slow one guess for each of many users, or guesses
  from many addresses. Behind a proxy, all clients have one address.
- `sslnegotiation=direct` is not supported. The `FunctionCall` message, which large objects use, ends the connection.
- A backup is neither encrypted nor incremental, and copies one segment at a time.
- The container image was never built, and the systemd unit never started; `systemd-analyze verify` accepts the unit.
  Its command ran as user `gangway` with the guide's files.
