# LK21, MY4: any LDAP entry of the same cn got a role, and one user could block all logins

## Found by

LK21: the review of the documented limits of 0.6.0. MY4: the independent test of sign-on against OpenLDAP.

## Symptom

LK21: a group of the same `cn` in any subtree got the roles, and so did a group with that `cn` as a second value.

MY4: a user in 501 groups got 57P03, and each attempt refused all other LDAP logins for 2 s.

## Cause

The names were the `cn` values of a subtree search. Every `NamingException`, including the size limit, counted as an outage.

## Fix

A name after `FOR GROUP` means one entry: that of a distinguished name, or `cn=NAME` directly in the base. Beyond the size limit, the mapped entries are searched one by one. Only a failure without a reply from the server pauses other logins.

The two providers still share the names, so both must be trusted with them.

## Rejected options

Accepting a deeper group if its `cn` is unique lets anyone claim the name of a deleted group, or lock a group out by a duplicate. Paging does not lift the limit of OpenLDAP.

## Test

`SignOnTest`: `groupOfAnotherSubtreeGetsOnlyTheRolesOfItsDistinguishedName` and `userWithMoreGroupsThanASearchReturnsLogsIn`

## Cost

Roles for groups deeper in the base must name them in full before the upgrade. An LDAP login has one more read barrier.
