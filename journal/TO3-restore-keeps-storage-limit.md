# TO3: A restore kept a storage limit that the backup did not have

## Found by

The independent test of the operator's tools on 0.4.0.

## Symptom

An existing team kept its `storage_limit` although the team was unlimited in the backup.

## Cause

`ManifestImporter.importTeam` passed null, which `TeamOptions` reads as unchanged. The other settings cannot be null.

## Fix

It passes `UNLIMITED_BYTES`. The managers still check a commit against the limit that precedes it, so a restore that
exceeds the team's previous limit fails with 53100, which names that limit.

## Test

`BackupLimitsTest.restoresTeamSettingsAsFarAsTheWorkersAllow`.

## Cost

None.
