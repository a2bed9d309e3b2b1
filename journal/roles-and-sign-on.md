# Roles, read-only users and sign-on

## Problem

Privileges belonged to teams. A user in two teams could not join their tables, no member could be read-only, and each combination of rights needed a team with its
own 48 threads. Passwords were the only login. No option below was a question of speed, so only the chosen ones were built.

## Whose privileges a grant names

`privilegesByGrantee` is keyed by name, and a user and a team may have the same name: `CREATE USER bob` even creates the team `bob`.

| Option | Result |
|---|---|
| Look up the user's name in the same map | At the upgrade, a user named `payroll` in team `sales` gains all that the team `payroll` has. |
| A second map for users and roles | Safe, but snapshots, default privileges, dropped tables, locations and backups each copy or edit the first map, and each would need the second. |
| **The same map, with a NUL before the name of a user or role** | No identifier has a NUL, so no old key changes its meaning, and all of those paths work unchanged. |

The cost is that each place which shows a grantee must remove the prefix. `gangway.locations` was missed at first. A token's claim can contain a NUL, so such names are refused.

A role is a `User` record that cannot log in, so catalog chunks and backups carry it without new code. Members list their roles, and not the reverse, because each statement asks
for the roles of one user. Nothing is cached: `AccessControl` walks the roles in the statement's catalog, which is why a revocation needed no new path to queued tickets,
prepared statements or cached results.

`DROP ROLE` first revokes each privilege by an ordinary change. A sweep inside the catalog would be shorter, but `SnapshotAttributes` follows only explicit changes. A
`REPEATABLE READ` transaction would then give a later role of the same name the old one's privileges.

## Read-only users

Making their transactions read-only would forbid temporary tables, which BI tools use. Checking each statement would miss the next one that is added. Instead every change that a
transaction adds passes a list of what is allowed, and the write privileges are false.

That still missed `nextval`, which commits outside the transaction and lets a table's owner through. A test that tries every writing statement found it. `VACUUM` and layout changes
also commit by themselves, and are stopped by the check of ownership.

A second miss came from reading: an administrator refreshes a materialized view as its team, and the administrator's own roles would have added up. After `SET ROLE`, an
administrator now has only the team's privileges.

## Mapping groups

| Option | Result |
|---|---|
| A group means the team or role of its name | Whoever can create a group in the directory can choose a team. |
| A mapping in the coordinators' configuration | 60 teams need a restart for each change, and coordinators can disagree. |
| **`CREATE ROLE … FOR GROUP … TEAM …`** | The mapping is in the catalog and in backups. The catalog recomputes each external user's teams when a role changes, so open connections follow. |

Drivers send a token as a cleartext password over TLS, because pgjdbc has no `OAUTHBEARER`. The server must choose between that and SCRAM from the name alone, so a client can tell
whether a name is local. Asking everyone for cleartext would hide it, but would take channel binding from the administrators.

LDAP compares names without case. `LEA` would have been a second user beside `lea`, and `NOLOGIN` on one would not stop the other, so only the lower-case name is accepted.
Nimbus accepts a token for a minute after its expiry, so the expiry is checked again without that allowance.

## Not tested

Active Directory, any hosted identity provider, and an issuer behind HTTPS. The tests use UnboundID's server over TLS, and `oauth2-mock-server` over loopback HTTP.
