# MY6: a long token dropped the connection, and three mistakes in the check of tokens

## Found by

The independent test of sign-on on 0.6.0.

## Symptom

A password of 16 to 64 KiB, or a token with `"exp": null`, ended the connection without a message. The type `application/at+jwt` was refused. An ID token of another client was accepted if it also named the audience.

## Cause

`MessageReader` charged the message to a session that did not exist yet. The library's check of required claims accepts null. `azp` was not read.

## Fix

The handshake's own limit bounds messages before the login. A null `exp` is refused, and both spellings of the types are accepted. A token is refused if its `azp` is another member of its `aud`, unless its type is that of an access token.

## Rejected options

Refusing every other `azp`: in an ordinary access token, it names the program that has requested the token.

## Test

`SignOnTest`: `acceptsATokenAbove16KiB` and `checksTheTypeAndClaimsOfAToken`

## Cost

None.
