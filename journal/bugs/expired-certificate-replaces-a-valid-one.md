# An expired certificate replaced a valid one

## Found by

Reading the reload of `--tls-certificate`, which the manual says keeps the old files if the new ones are invalid.

## Symptom

After an expired certificate, or one that was not yet valid, had been installed with its key, every client that verifies the server failed to connect.

## Cause

The reload checked only that the files parse and that the key belongs to the certificate.

## Fix

A reload also checks the validity period. It is repeated at most once a second, so a certificate that is installed early takes effect when it becomes valid.
A start only warns, because a refusal would also lock out the clients that do not verify.

## Test

`CertificateTest.bothClientPortsFollowTheCompanysFiles` failed without the fix.
