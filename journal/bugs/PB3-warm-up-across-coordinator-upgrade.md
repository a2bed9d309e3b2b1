# PB3: a worker's warm-up failed if its coordinator was upgraded meanwhile

- **Found by** the independent test of restarts, in a rolling upgrade from 0.6.0.
- **Symptom.** The coordinator logged an `IndexOutOfBoundsException`, and the worker stayed cold.
- **Cause.** A warm-up makes two requests. The second carries the reports of the writes from the first, and 0.7.0 has one more synthetic table than 0.6.0.
- **Fix.** The coordinator refuses reports for another number of tables. After a failed request or statement, the worker starts again with the coordinator of the latest offer, for up to three attempts.
  That does not depend on the refusal, so it also applies to a rollback, which was not run.
- **Rejected.** A version in the requests: they are exchanged with 0.6.0 before finalization.
- **Test.** `WarmUpClusterTest` shows the refusal, and fails without the fix. Only the finder's script shows the new attempt, because a warm-up needs idle CPUs.
- **Cost.** A warm-up that always fails does so three times.
