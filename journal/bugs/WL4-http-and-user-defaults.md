# WL4: HTTP ignored a user's default settings

## Found by

An independent test saw it once; a repetition confirmed it. 0.4.0 behaves the same.

## Symptom

After `ALTER USER bob SET search_path = o`, the same SQL read or wrote `o.t` on a connection and `public.t` over HTTP.

## Cause

A submission had only the settings of its own fields.

## Fix

A submission starts from the user's defaults, and its ticket stores them, so an adopter uses the same. Its analysis now also checks `transaction_read_only`. Results still show times in UTC.

## Options that failed

An earlier round only documented the difference.

## Test

`HttpUserDefaultsTest`.

## Cost

The HTTP statements of a user with defaults change their meaning at the upgrade. A request id that is repeated across a change of `search_path` or `TimeZone` gets 409.
