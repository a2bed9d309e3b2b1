# MH2, ML3: the repeat of a request id called setval again

## Found by

The independent tests of histories and of clients.

## Symptom

A repeated load moved its sequence back, so the ids that others had taken since were given again. An HTTP `setval` did the same once its result was lost.

## Cause

`setval` commits by itself, and `WriteRecorder` took every `SELECT` for a read.

## Fix

A repeat skips `setval`, and a query that called it is logged like a write. The call's own commit carries a key derived from the request id, the
sequence and the value, so the managers apply it once even if the original is still open, was rolled back, or came over HTTP. An HTTP statement without an id uses its start time.
If the key exists but the sequence is now before the value, it is moved forward, which repeats nothing. [NB3](NB3-retry-skips-setval.md) has the rule for moving it back. An id that is set after `setval` gets 0A000.

## Options that failed

Making `setval` part of the transaction was rejected on paper: its commit would either repeat the values that others took meanwhile, or always conflict on a busy sequence.

## Test

`SequenceTest.repeatDoesNotCallSetvalAgain`, `repeatThatIsOpenDuringItsOriginalDoesNotCallSetvalAgain`, `retryCallsSetvalAgainAfterARestart` and `refusesARequestIdThatCannotCoverSetval`.

## Cost

Two lookups and one more stored id for each `setval` under a request id.
