# LK20: an older token brought back removed groups

## Found by

The review of the documented limits of 0.6.0.

## Symptom

A login with a token from before a removal gave the group's roles back to all of the user's connections.

## Cause

Each login overwrote the stored groups.

## Fix

`UserAccess.groupsTimeMillis` stores the token's `iat`, or the time of the LDAP search, and the catalog ignores older groups. A newer token is recorded even if it changes nothing. Once a user has a time, a token without `iat` can only remove groups. An `iat` over a minute ahead is refused.

Tokens of the same second count as equally new, because the same token must gain a role that was mapped after its first use. For unchanged groups from LDAP, the time may lag by a minute.

An open connection still outlasts its token, as it outlasts a changed password in PostgreSQL. `NOLOGIN` ends it.

## Test

`SignOnTest.olderTokenBringsBackNoGroup`

## Cost

One commit for each new token, and one a minute for an active LDAP user. It needs cluster version 2.
