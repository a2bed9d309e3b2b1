# MX3: hashed object identifiers collided

## Found by

The independent test of large catalogs.

## Symptom

With 5,000 tables, `pg_get_constraintdef` and `pg_dump` gave some tables another table's constraint. A sequence that was named by its `regclass` could likewise be another one.

## Cause

The identifiers of constraints, indexes and sequences were 27-bit hashes, and those of defaults, rules, schemas and roles 31-bit hashes. Nothing detected a collision.

## Fix

`HashedOids` resolves the collisions of a catalog version in a fixed order, so all coordinators agree and nothing is stored. Only an object that collides gets
another number. System tables have a range of their own.

Storing identifiers would have needed a migration of every definition. Refusing a colliding name would have refused ordinary tables.

## Test

`HashedOidsTest` searches for colliding names, and creates them.

## Cost

The first query that needs such an identifier after a change of a definition hashes all of them once. A colliding object's identifier can change when its partner is created or dropped.
