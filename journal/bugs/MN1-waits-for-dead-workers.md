# MN1, MN2, MN3, MN5: waits for dead workers, and deaths of returned ones

MN3 is LK12. MN1 and MN2 are the probable causes of MT1 and MT2 on 1,000 workers, where the fixes have not run yet.

## Found by

The independent test of partitions in network namespaces.

## Symptom, cause and fix

| Id | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| MN1 | A write waited 46 s for a replica that was marked dead. | A TLS handshake counts as traffic, because a busy worker may need long. No verdict reached the writer. | Heartbeat replies name the dead workers, and a worker aborts its unfinished connections to them. |
| MN2 | Returned workers were marked dead again. | The reset of an old connection counted as a death, although a new one was open. | A manager suspects a worker or leader only when its last connection closes. |
| MN3 | One lost message cost 26 to 60 s. | The producer's stream had ended, so it ignored the closed connection, and it answered inquiries only after its whole query. | After a closed connection it repeats its end markers, whose page count shows the loss. |
| MN5 | Writes took up to 52 s after a rack was lost. | Each queued copy from a lost writer held one of eight threads for a connect timeout. | A copy gives up its thread after 3 s of silence, and is repeated if the source answers a probe. |

## Options

| Option | Verdict |
| --- | --- |
| MN1: the coordinator repeats a write whose replica dies | It discards long writes that can go on without that replica. |
| MN3: answer each keep-alive with the ended streams | It doubles the keep-alives of every wide query. |
| MN5: unbounded threads | Each copy holds two chunks of 1 MiB. |

## Results

One run of each script, on a loaded machine. The earlier figures are those of the report.

| Id | Before | After |
| --- | --- | --- |
| MN1, 41 workers | 46 s | 5.6 and 5.0 s, with the verdict at 4.6 s |
| MN2 | Workers marked dead | None in any return |
| MN3, 20 workers | 26 s | 0.5 to 1.0 s |
| MN5 | Up to 52 s | 1.4 to 1.5 s |

## Test

`SegmentTransferTest` (MN5) and `QueryExchangesTest.repeatedEndMarkerIsIgnoredUnlessItRevealsALostPage` (MN3) fail without their fixes.
`TransportTest` and `StreamTest` cover the new operations of MN1 to MN3. No test of the repository runs those three with a real partition.

## Cost

MN1 and MN3 need cluster version 2. A copy whose source pauses for over 3 s starts again. A killed node that also has a half-open connection is found by its timeout.
