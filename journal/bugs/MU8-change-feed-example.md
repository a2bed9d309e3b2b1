# MU8: the first example of the change feed could not connect

## Found by

An independent test of 0.6.0.

## Symptom

The connection was refused.

## Cause

It had no `dbname`, so libpq asked for a database with the user's name.

## Fix

The example names the database. The only other psycopg example already did.

## Test

None in the repository. The tester's script, which connects with the page's string, passes now.

## Cost

None.
