# The kept input of a COPY failed its team's cursors

## Found by

An independent review of the spool of a large `COPY`, confirmed on a running cluster.

## Symptom

With `gangway.temp_file_limit=40MB`, a cursor that needs 25 MiB of temporary files succeeded alone. It failed with 53100 beside two
open `COPY` statements of its team, whose spools had 30 MiB each. With the default limit, that takes loads of nearly half of the free disk.

## Cause

A spool only allows another attempt, but its bytes counted like required ones. A team's request revokes no account of the same team, so the cursor was refused.

## Fix

`SharedResource` has optional accounts, which are revoked before any required request fails or revokes another account. A fixed
fraction for spools was rejected: retained results may fill half of the space, and would then leave every `COPY` without one.

## Test

`InputBufferTest.releasesSpoolForRequiredSpaceOfTheSameTeam`, `SharedResourceTest.revokesOptionalAccountFirstAndNothingForIt`
