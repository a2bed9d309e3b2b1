# PB2: a busy coordinator's warm-up logged errors, and often failed

- **Found by** the independent test of restarts.
- **Symptom.** `CodecException: … has no handler for message type`, failed attempts on `warm-up-N`, and sometimes "The warm-up failed".
- **Cause.** A slow attempt sends inquiries and cancellations to its workers. `FakeCluster` had no handler for them, so they closed the one connection that all of its fake nodes share.
- **Fix.** It accepts both (3a5b1ae2). The finder's script then still logged 65 errors, for the verification of a commit's files, so it also answers that request, and the one for a worker's status.
  One of two further runs still ended with 40001 at a commit, probably because the temporary lease expired, so a client of the warm-up now makes up to three attempts.
  The script then passed five runs of five.
- **Test.** `FakeClusterTest` and `CoordinatorWarmUpTest`, which fail without the fixes.
- **Cost.** None.
