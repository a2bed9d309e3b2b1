# Let long reads finish during rolling failures

## Problem and evidence

Any loss repeated a whole query. With one worker restart every 20 to 30 s, three of four 64 s queries failed after 8 attempts.

## Options

Only the last was built. The others were rejected by counter-example.

| Option | Weakness |
| --- | --- |
| Run a lost worker's shards on other workers of the grant | A grant cannot grow, and a restarted worker refuses older grants. With one of five killed every 15 s, 180 of 300 worker-seconds are done when two workers remain. |
| Keep producers' output on their workers | It dies with them, and the consumers' hash tables do too. |
| Whole shards as the unit | With one shard per worker, the unit is the whole query. It does not help a shuffle. |
| Divide the scans by a hash, run the plan up to a small exchange for each part, and keep that output on the coordinator | Every part decodes its scans again, and all workers wait for the slowest after each. |

## Decision

The last option. A split is an ordinary plan, so the engine and the exchanges did not change, and shuffles need no rule of
their own. It does not help a query that is bound by decoding, and it does not run a slow worker's part twice.

Five workers, 2 million rows, one worker killed and restarted every 15 s. The queries spend their time in `pg_sleep`, so
that the shared machine's load matters little. Each cell is one run: seconds without faults, then with them. All answers were right.

| Version | Local join and aggregate | Shuffle join |
| --- | --- | --- |
| Splits, 20 shards | 65.9, 129.4 (1.96x) | 64.4, 118.6 (1.84x) |
| And a requeue when a worker returns, default shard count | 64.5, 115.2 (1.78x) | 66.4, 127.8 (1.92x) |
| The same at 1ebb8ce, with a load average near 100 | 70.7, 132.2 (1.87x) | 63.6, 104.7 (1.65x) |

The first 15 s are lost, because a query starts without splits. `gangway.split_reads` avoids that. It is off by default,
since a short read would take at least six rounds in place of one. With it, 1,000 random queries, of which 739 could be split, matched PostgreSQL.

With real work, at a6106749: five one-core workers with TLS scan 60 million rows twice and hash their text. 0.2.0 took turns with these runs, and failed each after 120 s.

| Query | Without faults (s) | With the kills (s) | Ratio |
| --- | --- | --- | --- |
| Local join and aggregate | 59.2 / 56.1 / 50.0 | 111.5 / 102.9 / 99.3 | 1.88 / 1.83 / 1.99 |
| Shuffle join | 59.8 / 63.7 / 59.9 | 118.1 / 108.3 / 132.3 | 1.98 / 1.70 / 2.21 |

Earlier builds had 2.11, 1.89 and 1.88 for the first, so its target of 2 is met with no margin. A split has a fixed cost of about 0.9 s, and its size is near Young's optimum for that.

## Wrong guesses

- **Using a returned worker at once is faster.** The table shows no gain: its cold JVM added about 1.3 s to its first split,
  and the next kill came 10 s later. It stays for queries that run on for minutes, where the gain was not measured.
- **An attempt that ran for 2 s is a long query.** On 400 busy workers, most attempts wait that long, and each split waits
  again. Splits now start only if a task had worked for 2 s, or at the third loss.
- **Splits by key range would be cheaper, since they skip segments.** They were built and dropped: the work of real tables lies in few ranges, which defeats the choice of a split's size.
- **1 GiB is a safe bound for the kept output.** On 400 workers, a whole shuffle went through one coordinator for over 76 s. The bound is now 32 MiB for each second of lost work.
