# Bugs

One file per bug, by its id. [Known issues](../../docs/known-issues.md) lists the open ones.

## Verdicts of release 0.7.0

Each line has the verdict, and then the cost of the fix, what was tried, or the evidence.

- [MF1, NU1: the upgrade of a busy cluster split or ended its managers](MF1-upgrade-splits-the-managers.md): fixed, also for clusters that 0.6.0 has split; finalizing resets the ages of queued heads once
- [LK34: a team's limit of query history followed the free disk space](LK34-history-limit-follows-free-space.md): fixed; the limit is an eighth of a disk instead of a third
- [MW1, MQ1: plans lost the shard count of a spread table](MW1-plans-lose-the-shard-count.md): fixed; none
- [MX3: hashed object identifiers collided](MX3-hashed-identifiers-collide.md): fixed; a colliding identifier can change when its partner is dropped
- [MY1, MY2, MY3, MY5: incomplete responses of an object store](MY1-incomplete-responses-of-a-store.md): fixed; an upload needs 256 KiB a second
- [ML8, MY7, MF8, ML6, NL1, NA1, NA2, NA3: the loader stored other values than the file had](ML8-loader-changes-values-silently.md): fixed; a file in which only some rows have extra delimiters is refused, and one whose rows all end with a delimiter needs `--pad-rows`
- [MN1, MN2, MN3 (LK12), MN5: waits for dead workers, and deaths of returned ones](MN1-waits-for-dead-workers.md): fixed; not yet run above 50 workers
- [MH6: a cut-off coordinator's TRUNCATE committed after its lease](MH6-late-commands.md): fixed; a schema change under way at an expiry gets 40001
- [MH9: a late GRANT undid a REVOKE](MH6-late-commands.md): fixed; as MH6
- [MF6: a VACUUM that got 57014 erased newer history](MH6-late-commands.md): fixed; it gets 08007 while its commit is unanswered
- [MH7 (the late half): a setval took effect after its lease](MH6-late-commands.md): fixed; none
- [MA12: a commit succeeded after VALID UNTIL](MA12-commit-after-valid-until.md): fixed; none
- [ML5: a buffered upsert overwrote a later commit](ML5-buffered-upsert-overwrites-later-commit.md): fixed; see the [costs](../cost-of-fixes-0.7.0.md), and ND1 to ND3
- [MH1: a slow HTTP refresh overwrote a later one](MH8-change-hits-a-successor.md): fixed; none
- [MH8, MF9: an open DROP SNAPSHOT or DROP LOCATION dropped a successor](MH8-change-hits-a-successor.md): fixed; none
- [MF2: two restores doubled the rows](MH8-change-hits-a-successor.md): fixed; none
- [MF3: an open PURGE erased an undropped table](MH8-change-hits-a-successor.md): fixed; none
- [MF4: an open rename undid a function's new header](MH8-change-hits-a-successor.md): fixed; none
- [Seen once: an open CREATE SNAPSHOT FOR SCHEMA took a successor](MH8-change-hits-a-successor.md): reproduced and fixed; none
- [Seen once: UNDROP undid the dropping transaction's writes](UNDROP-loses-writes-of-the-dropping-transaction.md): reproduced and fixed; those files stay for the retention period
- [Only read: a returning coordinator's RecordSignOn or EndTicket](MH6-late-commands.md): fixed; as MH6
- [LK31, LK49: a confirmed ALTER TICKET had no effect](LK31-alter-ticket-without-effect.md): fixed, with tests that drop and ignore the command; the original run was not reproduced, and its suspected cause was impossible in 0.6.0
- [LK3: an answered read is failed in the query history](LK3-answered-read-is-failed-in-history.md): fixed for a crash or a pause; with the history on, each ticketed read waits for one more log entry. Open if the coordinator is cut off when it answers and then crashes (conflicts with M3; `@ExpectedToFail("LK3")`)
- [New: an open function rename committed after a new view called it](MH8-change-hits-a-successor.md): fixed; none
- [NC3: a conflicting autocommit batch with RETURNING is not repeated](NC3-returning-batch-is-not-repeated.md): open; no repeat is possible once a Flush has delivered the rows; the manual now says so, and the test is expected to fail
- [ND2: awaited upserts took a ticket for each foreign commit](ND2-upserts-flush-at-each-foreign-commit.md): fixed; up to three more tickets for a transaction beside updates or deletions
- [ND3: a swap did not wait for buffered upserts](ND2-upserts-flush-at-each-foreign-commit.md): fixed from cluster version 2; layout changes wait for such transactions
- [ND1: a buffered upsert conflicted with an earlier commit](ND2-upserts-flush-at-each-foreign-commit.md): open in part; the reported case is fixed by a barrier after a delay, and two narrower false conflicts remain
- [MH2, ML3: the repeat of a request id called setval again](MH2-repeat-calls-setval-again.md): fixed; two lookups and one stored id for each setval under an id
- [MH7, MH4: a failed setval applied later; sequence functions missed a REVOKE](MH7-failed-setval-applies-later.md): fixed (08007 once the commit is sent); one more round trip for a query with a sequence function
- [MH3: a restart gave a value that an unfinished insert had](MH3-restart-beside-insert.md): fixed, also for ALTER … RESTART; such an insert gets 40001
- [MU4: a nextval default was not bound](MU4-nextval-default-is-not-bound.md): fixed, also its race with the drop or move (cluster version 2); such a drop scans all defaults and views, also on the managers
- [ML4, ML1, MR6, NL2: currval and lastval of another row](ML4-currval-of-another-row.md): fixed; right in batches, COPY and VALUES, 55000 in a repeat, 0A000 in INSERT … SELECT and a multi-row RETURNING
- [NL4: one commit for each serial value of a multi-row INSERT](NL4-sequence-commit-per-row.md): fixed; none
- [Seen once: uncommittedValues grew with rollbacks](sequence-state-outlives-rollbacks.md): fixed, without a test; none
- [Seen once: the timeout of a day for sequence values](sequence-state-outlives-rollbacks.md): not a bug; by reading, the loss of the connection or the end of the query ends the wait
- [ML2: RETURNING out of order](ML2-returning-out-of-order.md): fixed; such a statement has two tickets
- [WL4: HTTP ignored a user's defaults](WL4-http-and-user-defaults.md): fixed; incompatible for users with defaults
- [Seen once: a repeat doubled a JDBC autocommit batch](jdbc-batch-repeat-doubles-rows.md): fixed by a refusal (0A000 from 255 statements on); open with preferQueryMode=simple, where a fix was built and reverted; the driver sends equal bytes for a batch and for separate writes (shown)
- [MX4, MX6: request ids stopped a feed, and ended the managers](MX4-request-ids-are-too-large.md): fixed after finalization; 47.6 B of heap per id (246 MB for 5.2 million), 229 B for 4,000 changes with deletions; StateMemory bounds the sum
- [MF5: load and restore lost the outcome of their commit](MF5-load-loses-its-commit.md): fixed; one request id for each load
- [MR9: setval(…, max(id)) and four smaller differences](MR9-sequence-differences.md): fixed on a connection; none
- [NB1: the upgrade moved a default to another schema's sequence](NB1-upgrade-moves-a-default.md): fixed; 55000 where the name stays ambiguous
- [NB5: a dump with a shared sequence did not load](NB5-dump-with-a-shared-sequence.md): fixed; a read of pg_depend scans all defaults
- [NB2: stored SQL of 0.6.0 used its reader's sequence](NB2-sequence-references-follow-the-name.md): fixed for views and parameter defaults, by the search path that they stored
- [NB3: the retry of a rolled-back transaction skipped its setval](NB3-retry-skips-setval.md): fixed in the same session; otherwise 55000 instead of other ids
- [NB4: smaller differences](NB4-small-sequence-differences.md): both regressions and four older items fixed; open: a renamed function's qualified parameter (expected failure); the two "seen once" items were not examined
- [MU2, MU7, MU3, MD4, MD5: a snapshot showed NULL, a default, a rounded value or another table](MU2-snapshot-shows-present-columns.md): fixed; `SELECT *` of a past time has that time's columns. Renames from before cluster version 2 stay unknown: a swap and other changes leave equal catalogs
- [MA13, MA5: the query history ignored snapshots, and omitted their reads](MA13-snapshot-of-query-history.md): fixed; a view of a system table gives 42809 with `FOR SNAPSHOT`
- [MD8: one team's snapshot made every backup fail](MD8-snapshot-of-a-table-that-its-transaction-drops.md): fixed; such a drop gets 55006
- [MO1, MO2, MO3, MO6 (restore half): one object stopped a restore](MO1-one-object-stops-a-restore.md): fixed; MO1 needs cluster version 2
- [MO4, NO4, NO5 and the restore items of "Seen once": omitted grants and keys, paused or read-only administrator](MO4-restore-omits-grants-and-keys.md): fixed; old backups lack the privileges on the history's views
- [MO5: two concurrent backups both succeeded](MO5-concurrent-backups-both-succeed.md): fixed; none
- [NE1: a later column name of a past table meant the outer query's column](NE1-later-column-name-binds-to-outer-query.md): fixed; such an unqualified reference, or natural join, gets 42702
- [NE2: a view of 0.6.0 read another table in a snapshot](NE2-old-view-reads-other-table.md): fixed; no cost
- [NE3: a prepared past read had the present columns](NE3-prepared-past-read-has-present-columns.md): the regression (`SELECT *`) is fixed; open for a name that only the past table has, as in 0.6.0
- [NE5: a function's asterisk has the present column order](NE5-function-asterisk-has-present-order.md): fixed; its first fix caused PA1, PA2 and PA5, and ambiguous cases now get 55000
- [NE6: RESTORE TABLE rounded a float](NE6-restore-rounds-a-float.md): fixed; no cost
- [NE4: a successful backup restores nothing into an empty cluster with the same heaps](NE4-restore-exceeds-metadata-limit.md): both cases fixed; copies of snapshots lose their statistics if they do not fit. Open: copies whose definitions alone exceed the limit are omitted and named
- [NO1: CREATE TABLE discarded the dead replicas of a snapshot](NO1-replica-removal-ignores-history.md): fixed; the new table's writes wait for the repair if the dead replicas are the only second host or rack
- [MH5: DROP NODE ignored files that only history holds, also during an outage](NO1-replica-removal-ignores-history.md): fixed; dropping the last, lost holders of history needs VACUUM, PURGE or their start with empty directories
- [MO7: history expired after a forced recovery](NO1-replica-removal-ignores-history.md): fixed; history that is really lost delays drains until its retention ends
- [NO2: gangway.shards and the shard metrics, including the rack metric, omitted history](NO1-replica-removal-ignores-history.md): fixed; no cost
- [A snapshot's file that all replicas have lost blocks a drain](NO1-replica-removal-ignores-history.md): not a bug; it is the documented rule for current files, and a test shows that DROP NODE works
- [NO3: an emptied worker showed in_sync](NO3-emptied-worker-shows-in-sync.md): fixed; one more manager read per query of gangway.shards
- [LK1: one nearly full disk ended all history](LK1-full-disk-ends-all-history.md): fixed for disks, and from cluster version 2 for segments; a disk can stay below its reserve
- [LK2: clock steps](LK2-clock-steps-expire-history.md): early expiry is fixed; history stays longer by the managers' downtime. Open: 72000 after a backward step. No fix is possible for times that passed twice; those after a corrected forward step need timestamps separate from wall time, which was not built
- [MA8, MD1, MA4, MD6, MR5, MA6: a refresh borrowed the refresher's session](MA8-refresh-borrows-the-session.md): fixed; views and defaults can no longer call `set_config`, `setval` or the signal functions
- [MD2, MR1, MD3, MR3, MD7, MR7, MR2, MR4, MR8: functions skipped the binding of stored SQL](MD2-functions-skip-the-binding.md): fixed; dependencies need cluster version 2, and an ambiguous function of 0.6.0 gets 55000, sometimes falsely (PA6). A view's 42703 and the regclass text stay open
- [MR10, MO6 (first half): a check was accepted although no write could evaluate it](MR10-check-that-workers-cannot-evaluate.md): fixed; it is refused with 0A000. The file also covers the opt-in `readsStatementState`
- [MA3: a function with a large literal ended a coordinator](MA3-function-literal-ends-coordinator.md): fixed; one statement expands at most 64 Mi characters of stored SQL
- [MU1, MU6: indexes of materialized views](MU1-dbt-never-refreshes-indexed-view.md): fixed; MU1 needs cluster version 2
- [MA9: a denied result became readable when the new owner dropped the table](MA9-denied-result-returns-after-drop.md): fixed; a coordinator that started after the drop of a team's own view or purged table refuses that result
- [MA7: an older transaction still read an erased value](MA7-older-transaction-defeats-erasure.md): fixed; `ERASE TICKETS` fails with 55000 beside an older `REPEATABLE READ` transaction or backup; `VACUUM` and `PURGE` name them in a warning
- [MW3: VACUUM without names kept the hot key of an emptied table](MW3-vacuum-skips-emptied-table.md): fixed; none
- [MW2: VACUUM forced a layout change on another team's table](MW2-vacuum-changes-other-teams-table.md): fixed; such a `VACUUM` waits for open writes, and the other table keeps a hash of the key
- [MN6: a returning coordinator's report erased, or restored, a text of the history](MN6-late-report-and-erasure.md): fixed; one query for each page with a replacement
- [LK20: an older token brought back removed groups](LK20-older-token-restores-groups.md): fixed after finalization; one commit for each new token. That a connection outlasts its token, and that a login recreates a dropped user, is documented, and `NOLOGIN` ends access (SO3)
- [LK21: any LDAP entry of the same cn got a role](LK21-ldap-group-identified-by-cn.md): fixed; deeper groups need their distinguished name. Both providers still share names, and HTTP remembers a password for a minute (SO5)
- [MY4: one user in 501 groups blocked all LDAP logins](LK21-ldap-group-identified-by-cn.md): fixed; such a user costs one search for each mapped group
- [MY6, and azp, application/at+jwt and a null exp](MY6-long-token-and-token-claims.md): fixed; none. An `azp` that is not in `aud` stays accepted, because ordinary access tokens have one
- [LK25: the history recorded different statements under the text of the first](LK25-history-merges-different-statements.md): fixed; from the 33rd row, constants become `?`. Parameters, `COPY` rows and text beyond the limit stay unrecorded (QH2, QH5)
- [MB2, MB1: no log-out, and a sign-in dialog that closed](MB2-console-has-no-log-out.md): fixed; a reload or a new tab needs a new sign-in
- [LK26: an erasure did not name the workers that kept a value](LK26-erasure-ignores-workers.md): fixed for quarantine directories (55000) and nodes that are down (a warning); removed nodes, backups, logs, free blocks and a lost coordinator's missed changes stay listed remains (ER1)
- [CE2: an added column's dropped default stayed in the catalog](CE2-erased-default-in-backup.md): fixed (cluster version 2); the first VACUUM after such a default has changed rewrites the whole table. The power-loss part (KS15) was not examined. The default stays while a snapshot precedes the column
- [LK27: a snapshot stops VACUUM after a mere layout change](LK27-snapshot-stops-vacuum-after-layout-change.md): open; no fix tried; has an expected-to-fail test
- LK22: not a bug; RL5 and users-and-grants.md state that running statements and open cursors keep a privilege (by reading, as are the next four verdicts)
- LK23: not a bug; X10 promises that no error quotes a removed row, and sql.md states that estimates and run times depend on such rows
- GU4: not a bug; QH8 promises a team its own rows, and query-history.md says that literals are recorded
- LK24: not a bug; QH8 protects rows from teams only, and QH12 and ER5 rely on an administrator's changes
- LK28, LK29, KS12, KC34, LK30: not a bug; no promise covers them, and each is a documented part of the trust model
- TC8: not a bug of this release; it concerns only teams that 0.4.0 had recreated, until their tickets leave the history
- [MX1, MA10: reloads with snapshots ended all managers](MX1-state-fills-the-managers-heap.md): fixed; commits and tickets are measured, and in a large state past reads are planned with the latest statistics
- [MA1, MA2, MF7, MX2, MX7: functions, views, shard counts and dropped tables ended all managers](MX1-state-fills-the-managers-heap.md): fixed; as MX1
- [MX6: the request ids of many teams ended the managers](MX1-state-fills-the-managers-heap.md): fixed; as MX1
- [FG2: an administrator's definitions ended the managers](FG2-catalog-fills-a-managers-heap.md): fixed; the largest commit shrinks as the state grows
- [Seen once: a snapshot above 2 GiB cannot be stored](MX1-state-fills-the-managers-heap.md): fixed by a limit (not reproduced); heaps above 6 GiB raise the limit no further
- [NE7: statements without tickets ended a manager whose metadata was near its limit](NE7-unstored-query-history-ends-manager.md): fixed; during a flood, commands wait for the rest of each compaction, and near the limit a team gets 53000 with less unstored history
- [MX5: retained HTTP results ended a coordinator](MX5-retained-results-fill-the-heap.md): fixed; a GiB of heap retains about 20,000 results of ten columns, or 120 of 1,600 (computed, not measured)
- [MA11: a large CHECK exhausted a worker's heap, as did RETURNING, ON CONFLICT and join conditions](MA11-check-exhausts-a-workers-heap.md): fixed; such a statement gets 53200 beyond the query memory, like a filter
- [DH1: cursors and idle transactions retained catalog versions](DH1-open-transactions-retain-history.md): fixed; in a nearly full heap a transaction applies its changes again
- [EH1: a team's first four snapshots were not counted](EH1-first-versions-are-not-counted.md): fixed; above 3/8 of the heap, sessions of the team that retains most are terminated
- [FF6: 53000 after a large restore](FF6-restored-tables-count-as-one-team.md): fixed (unit test only); no cost
- [LK35: 53200 only on a busy cluster](consolidated-concatenations.md): fixed (planner test only); plans with over about 170 expression nodes in a stage are not consolidated
- [CB2: later teams get less than their share of segments](CB2-segments-of-one-team-block-others.md): open; no new attempt. Equal shares without revocation sum to a harmonic series, which no heap bounds
- [KC16: snapshots keep old copies on the disks](KC16-replaced-files-fill-disks.md): open; now reproduced, with an expected-to-fail test. No fix was built
- [BS2: uncounted buffers of drivers](BS2-drivers-fill-a-small-heap.md): open; an expected-to-fail test now shows the uncounted bytes; no failing query is known
- [KC20: slow growth of a coordinator's heap](KC20-coordinator-heap-growth.md): no test added; its soak of 130 minutes was flat, so no test can fail
- [NC1: a lowered `max_run_time` did not reach running queries](NC1-changed-max-run-time.md): fixed; from cluster version 2
- [NC2: `DROP NODE` by name removed a lost manager's replacement](NC2-drop-node-by-unknown-name.md): partly open; the wrong removal is fixed by a refusal, and the lost manager must be dropped by address, because names are not replicated
- [MN4: reads of system tables ignored a cancellation without the managers](MN4-system-tables-ignore-cancel.md): fixed; no cost
- [MW4: a layout change failed the batches that waited for it](MW4-layout-change-fails-waiting-batch.md): fixed; no cost
- [MB4: a cancelled HTTP ticket had no CPU time when read by id](MB4-cpu-time-by-ticket-id.md): fixed; from cluster version 2
- [MB5, MB6, MB7, MB8: the console's History and Usage pages, and its team form](MB5-console-history-and-team-form.md): fixed; MB7 now says what it did not save, and MB8 is a correction of the manual
- [MU8: the first example of the change feed could not connect](MU8-change-feed-example.md): fixed in the manual
- [MU9: analysts lost a snapshot after a dbt run](MU9-history-grant-after-dbt-run.md): fixed in the guide
- [MB3: the query history omits the CPU time of a revoked query](MB3-cpu-time-of-revoked-query.md): open; no fix tried
- [MB9: the console shows nothing new without the managers](MB9-console-without-managers.md): open; no fix tried, because it would delay revocations
- [MU5: `GROUP BY` a primary key allows no other column](MU5-group-by-primary-key.md): open; no fix tried
- [ML7: six differences from PostgreSQL](ML7-client-differences.md): open; the two silent ones are gone, and four errors remain
- [NL3: parallel percentiles and windows are slow on numerics above 64 bits](NL3-buckets-of-wide-numerics.md): open; no fix tried
- [LK11: statements are refused while the query history cannot be written](LK11-unwritable-history-refuses-statements.md): open; has a test now
- [FC1: steady schema changes delay a handover](FC1-steady-commits-prevent-handover.md): open; has a test now
- [NF1: one team's MERGEs terminated the only snapshot of another team](NF1-merges-terminate-another-snapshot.md): fixed for writes; a snapshot holds no write history and can still write; taking one visits each table. Open for replaced metadata above 3/8 of the heap (no expected-to-fail test: sparing those restores EH1)
- [PA1, PA2, PA5: functions had wrong columns in a past read](PA1-function-column-order-in-past-reads.md): fixed by one column order for each function; 55000 where a moved column's position is ambiguous (a recreated view, a function of 0.6.0 with its own names, a set operation of two orders). A function that deliberately swapped names over a view that was recreated in exactly that order gets the present order
- [PD1 to PD5: a `SETOF table` function has the present columns in a snapshot](PD1-setof-function-has-present-columns.md): open; PD1 to PD3 are regressions from 0.6.0, and reverting NE5's fixes removes none
- [PA6: the upgrade refused functions of unchanged tables](PA6-upgrade-refuses-unchanged-functions.md): fixed for computed columns. Open (expected-to-fail test): a false 55000 where the catalog equals that of a stale `SETOF table` function; requiring column ids there would let a recreated table round or swap values
- [PA4: in simple mode, an unrelated batch lost a statement](jdbc-batch-repeat-doubles-rows.md): fixed by reverting its cause; the doubled batch of simple mode is open again
- [PA3: after VACUUM, RESTORE TABLE stored NULL in an added column](PA3-restore-after-vacuum-nulls-added-column.md): fixed; the default stays in the catalog while a snapshot precedes the column
- [PA7: an urgent shortage of segments expired nearly all history](PA7-urgent-shortage-expires-all-history.md): fixed (cluster version 2); further expiry can come up to 5 s later
- [PA8: one empty value let a shifted CSV file load](PA8-one-empty-value-disables-shift-check.md): fixed by a refusal; an unquoted file whose rows, but not its header, end with a delimiter always needs `--pad-rows`
- [PB2: a busy coordinator's warm-up logged errors, and often failed](PB2-warm-up-fails-on-busy-coordinator.md): fixed; no cost
- [PB3: a worker's warm-up failed if its coordinator was upgraded meanwhile](PB3-warm-up-across-coordinator-upgrade.md): fixed; a warm-up that always fails does so three times
- [PC1: a `power` that is a power of ten had another scale](PC1-power-of-ten-has-other-scale.md): fixed; no cost
- [MT5: three large writes made a close 2.5 times as long](MT5-large-writes-slow-a-close.md): fixed as far as it repeats (1.0 to 1.1 times on 4, 400 and 1,000 workers); an unkeyed insert's shard is now random
- [PB1: VACUUM waited while all replicas of a shard warmed up](PB1-warming-replicas-block-compaction.md): fixed; none
- [MT3: healthy workers got verdicts in every close](MT3-verdicts-without-a-fault.md): fixed on 400 and 1,000 workers; a stall of about a second still repeats attempts in a small cluster. From 200 workers on, running queries wait 4.5 s for one paused process, and 5 s for a slow link or CPU
- [MT4: the first close took five times as long](MT4-slow-first-close.md): fixed a minute after the load, up to 1,024 workers; open directly after a load. A start costs a worker of 1,000 about 17 CPU seconds of handshakes
- [PD6: RESTORE TABLE reverts the type of a later column](PD6-restore-reverts-type-of-later-column.md): open; no fix tried
- [MT7: 1,000 workers are hardly faster than 400](../fewer-tasks-on-many-workers.md): open; fewer tasks and less planning gained little, since a worker runs about 500 tasks at either size

## Earlier releases

- [AC1: set_config and pg_terminate_backend did nothing if their result was unused](AC1-unused-call-is-dropped.md)
- [AC2: nine differences from PostgreSQL were not listed](AC2-unlisted-differences.md)
- [AC3: each NULL of a text column was copied as a full string](AC3-null-text-is-copied.md)
- [AH1: queued HTTP writes failed while the workers of a cluster started](AH1-queued-writes-fail-while-workers-start.md)
- [AH2: with TLS, a machine that hung and was reset stayed unreachable for 90 s](AH2-reset-during-tls-handshake.md)
- [AH3: one worker whose disk hung blocked every write with a replica on it](AH3-hung-disk-blocks-writes.md)
- [AH4: a stalled HTTPS download kept a coordinator from stopping](AH4-stalled-download-blocks-stop.md)
- [AH5: one team's stalled HTTPS download blocked the port for all teams](AH5-stalled-download-blocks-port.md)
- [AH6: during a DNS outage, new HTTPS connections stalled SQL sessions](AH6-reverse-lookup-holds-carriers.md)
- [AO1: after a backward clock step, a stopping coordinator kept its sessions](AO1-clock-step-stops-session-drain.md)
- [AO2: waits and run times included clock steps (open for clocks that disagree)](AO2-durations-include-clock-steps.md)
- [AO3: a node stopped logging after a failed rotation](AO3-log-stops-after-failed-rotation.md)
- [AO4: a restore left no Catalog statement event](AO4-restore-is-not-logged.md)
- [AO5: after a full disk, a line of the audit log was joined to a fragment](AO5-partial-audit-line.md)
- [AO6: after a clock step, a forced recovery deleted the files of lost writes](AO6-clock-step-skips-quarantine.md)
- [AO7: a failed forced recovery left a manager that overwrote the majority's commits](AO7-failed-recovery-overwrites-commits.md)
- [AO8: one value beyond the limits of input failed a whole restore](AO8-value-beyond-input-limits.md)
- [AO9: a recovery from an old copy that had run without workers deleted the files of lost writes](AO9-unreported-loss-skips-quarantine.md)
- [BD1: DROP NODE of a move's dead destination also removed its source](BD1-drop-of-a-destination-ends-the-move.md)
- [BL1: EXPLAIN ANALYZE of a query that reads no row did not start a table's guard](BL1-explain-analyze-starts-no-guard.md)
- [BL2: a restore omitted the settings of the restoring user](BL2-restoring-user-loses-settings.md)
- [BL3: an exact repeat gets 23505 if its original has changed the type of a parameter's column (open)](BL3-repeat-after-type-change.md)
- [BM1: a large commit deposed one leader after another](BM1-large-commit-causes-elections.md)
- [BN1: a large COPY waits for a writer whose disk hangs](BN1-copy-waits-for-hung-writer.md)
- [BP1: A join key with a scalar subquery needed a nested loop](BP1-scalar-subquery-in-a-join-key.md)
- [BP2: An inferred date condition failed for a row that a grouped view hides](BP2-inferred-condition-below-a-view.md)
- [BQ1: under CASE, a key with a constant subquery was not matched](BQ1-constant-subquery-in-a-key.md)
- [BQ2: more constructs read a key that equals a part of their expansion](BQ2-implied-grouping-keys.md)
- [BQ3: a repeated call with a subquery was not recognized](BQ3-repeated-call-with-a-subquery.md)
- [BQ4: a view of 0.4.0 that spelled a condition in two ways could not be read](BQ4-spellings-in-stored-views.md)
- [BQ5: a view's exported text named a shadowed relation without its schema](BQ5-shadowed-name-in-exported-view.md)
- [BQ6: a later table captured a view's regclass literal](BQ6-regclass-literal-captured.md)
- [BS1: a new replica showed `in_sync` before it had the retained files](BS1-in-sync-without-retained-files.md)
- [CA1: a drain and DROP NODE in one transaction skipped the verification](CA1-drain-and-drop-in-one-transaction.md)
- [CA2: DROP NODE counted a new, empty worker as the second copy](CA2-drop-node-counts-an-empty-worker.md)
- [CA3: an exact tie of a numeric power was still rounded down](CA3-approximation-below-a-tie.md)
- [CA4: a restore gave a dropped team's leftover grant to a team of the target](CA4-restore-revives-leftover-grant.md)
- [CA5: a drain that had waited for a dead worker trusted an old verification](CA5-drain-trusts-an-old-verification.md)
- [CB1: while most workers were down, an HTTP write blocked its team's reads](CB1-waiting-write-blocks-reads.md)
- [CB3: a drain that had waited for a manager trusted an old verification](CB3-waiting-drain-trusts-old-verification.md)
- [CC1: admin could not log in after a cluster got credentials](CC1-stored-admin-has-no-password.md)
- [CC3: after a repeat, a prepared statement stored other values (also CC2)](CC3-types-of-a-repeat-outlive-it.md)
- [CC4: an empty PyArrow file to which fastparquet had appended was refused](CC4-append-to-an-empty-file.md)
- [CD1: a subquery's gate read a full cross product](CD1-gate-reads-cross-product.md)
- [CD2: the repair of time literals changed a correct view](CD2-repair-binds-unrelated-literal.md)
- [CD3: a table that an old view reads captured its regclass literal](CD3-dependency-captures-regclass-literal.md)
- [CD4: a correct view of 0.4.0 was refused after an upgrade](CD4-readable-view-refused.md)
- [CD5: a gated subquery fails for rows that its guard skipped (open)](CD5-gated-subquery-evaluates-more-rows.md)
- [CE1: a coordinator that reaches no worker keeps its HTTP tickets (partly open)](CE1-coordinator-without-workers.md)
- [CE3: the result of an unreachable coordinator was reported as gone](CE3-unreachable-result-reported-gone.md)
- [CE4: a large commit that was never sent delayed a failover](CE4-waiting-commit-delays-failover.md)
- [CF1: current_setting saw a set_config that PostgreSQL runs later](CF1-setting-read-too-late.md)
- [CF2: set_config was skipped under EXISTS, and calls run in another order](CF2-merged-or-dropped-set-config.md)
- [CF3: a write waited for a hung disk after another replica was repaired](CF3-write-keeps-its-required-replicas.md)
- [D4: A running read with a request id did not finish after its coordinator was lost](D4-running-read-with-request-id.md)
- [D17: A manager could refuse its directory in an upgrade from 0.3.0](D17-snapshot-with-unlogged-grants.md)
- [DA1: the write history ended the managers](DA1-write-history-ends-managers.md)
- [DA2: one team's snapshots filled a coordinator's heap](DA2-snapshots-fill-the-heap.md)
- [DB1: the loader swapped day and month after a compact date](DB1-dates-after-a-compact-date.md)
- [DB2: psycopg could not read the rows of a binary COPY](DB2-binary-copy-header-message.md)
- [DB3: asyncpg could not copy a query with arguments](DB3-quoted-schema-of-a-type.md)
- [DB4: a whole Parquet float became text with an exponent](DB4-whole-float-as-text.md)
- [DB5: an empty DuckDB or Polars file to which fastparquet had appended was refused](DB5-empty-duckdb-file-with-appended-rows.md)
- [DB6: the loader omitted the NULL rows of a one-column file](DB6-null-rows-of-one-column.md)
- [DB7: percentages and plain numbers were mixed across files](DB7-percentages-across-files.md)
- [DC1: a forced recovery applies an aborted commit whose files were never repaired](DC1-aborted-commit-is-not-repaired.md)
- [DC2: a backup of several teams did not fit an identical cluster](DC2-restore-exceeds-one-share.md)
- [DL1: pg_settings showed timeouts with a unit](DL1-timeout-units-in-pg-settings.md)
- [DM1: a split's unfinished output leaked after a lease expiry](DM1-split-output-leaks.md)
- [DN1: a write hung, and kept its threads, after an OutOfMemoryError in its completion](DN1-write-hangs-after-an-error.md)
- [DP1: a rounded value was taken for its operand](DP1-rounded-value-matches-its-operand.md)
- [DP2: ANALYZE accepted a column that does not exist](DP2-analyze-ignores-its-column-list.md)
- [DP3: a cast to an interval with fields loses the column name](DP3-name-of-an-interval-cast.md)
- [DR1: pg_typeof read the key of another type](DR1-type-name-of-another-key.md)
- [DR2: invalid column lists were accepted, and _int4[] was a syntax error](DR2-invalid-column-lists-and-array-names.md)
- [DV1: some copies of a repeated time literal were not repaired](DV1-unrepaired-copy-of-literal.md)
- [EA1: a coordinator let its lease expire after its partition had ended](EA1-lease-expires-after-the-partition.md)
- [EA2: clients of an isolated coordinator prevented its handover](EA2-busy-coordinator-keeps-its-lease.md)
- [EB1: the loader refused `Infinity` among dates](EB1-capitalized-infinity.md)
- [EB2: percentages were mixed with the numbers of a Parquet file](EB2-percentages-beside-parquet-numbers.md)
- [EB3: the loader omitted a quoted row of spaces in a one-column file](EB3-quoted-blank-row.md)
- [EB4: a date column with `infinity` gave no evidence to other files](EB4-date-order-of-a-file-with-infinity.md)
- [EC1: an upgraded view with a set-returning key multiplied its rows](EC1-unbound-set-returning-key.md)
- [EC2: an upgraded view that ended with a time literal gave XX000](EC2-view-ends-with-literal.md)
- [EC3: the repair of a view missed a literal in parentheses](EC3-parenthesized-literal.md)
- [EC4: a rename corrupted the exported text of a view](EC4-database-qualifier-in-export.md)
- [EC5: LIKE ANY of an array ignored the padding of a bpchar](EC5-padding-under-like-any.md)
- [EC6: a view's pg_relation_size('t') followed the reader's search path](EC6-size-function-of-a-view.md)
- [EC7: a rename made a view's regclass literal name another table](EC7-rename-redirects-regclass-literal.md)
- [ED1: a shared WITH item returned the values of another column](ED1-copies-of-a-shared-item-differ.md)
- [ED2: subqueries on the two sides of a self join returned one value](ED2-subqueries-of-a-self-join-merged.md)
- [EE1: a MERGE inserted a key twice after its history was coarsened](EE1-coarsening-drops-an-added-column.md)
- [EE2: an idle snapshot gave short writers of different rows 40001](EE2-reduction-discards-needed-commits.md)
- [EF1: guards multiplied the outer query at each WITH item](EF1-guards-multiply-the-outer-query.md)
- [EF2: an aggregate was assigned to the query that a WITH item reads](EF2-aggregate-of-a-correlated-item.md)
- [EG1: subqueries that contain a self join were merged](EG1-self-join-inside-merged-subqueries.md)
- [EG2: an outer join lost matches under a volatile CASE test](EG2-volatile-test-on-both-join-inputs.md)
- [EH2: idle sessions retained a catalog version](EH2-idle-sessions-retain-a-version.md)
- [EH3: the statistics that ANALYZE replaces were not charged to snapshots](EH3-analyze-is-not-charged.md)
- [EH4: a shared write history was charged to every team](EH4-shared-history-charged-to-every-team.md)
- [EI1: a rename redirects the size function of an old view](EI1-rename-redirects-size-function.md)
- [EI2: a subquery in a large query fails in a branch that no row takes (open)](EI2-large-query-loses-guards.md)
- [EI3: `^@ ANY` no longer matched a group key](EI3-prefix-operator-misses-its-key.md)
- [EI4: an expression over a volatile group key evaluated it again](EI4-volatile-key-evaluated-again.md)
- [EJ1: two volatile WITH items of equal text were taken for one sort key](EJ1-equal-volatile-items-as-one-key.md)
- [EJ2: a chain of WITH items with conditional subqueries gets 54001](EJ2-chain-of-guarded-items.md)
- [FA1: a planned stop cut off the last rows for a slow reader](FA1-stop-truncates-response.md)
- [FA2: writes failed at once if workers crashed together with the leader](FA2-workers-crash-with-the-leader.md)
- [FA3: a failover advanced cluster time by an earlier outage](FA3-failover-adds-an-old-outage.md)
- [FB1: a key with a volatile operand of CASE or nullif was evaluated again](FB1-volatile-operand-of-a-key.md)
- [FB2: the loader stored the whole amount `1.234,-` as a negative number](FB2-dash-for-a-zero-fraction.md)
- [FB3: the loader misread the decimal commas of `7,5 h` and `1,08 345`](FB3-decimal-comma-misread.md)
- [FE1: a planned stop resets the connection of a pipelining client](FE1-stop-resets-pipelining-client.md)
- [FE2: subqueries that read two equal volatile views in opposite roles were one key](FE2-order-of-volatile-sources.md)
- [FF1: a volatile operand in a correlated subquery had one value for all outer rows](FF1-volatile-operand-in-a-subquery.md)
- [FF2: while disks were full, a team's failing writes blocked its reads](FF2-delayed-writes-block-reads.md)
- [FF3: the loader misread the intervals `7h30` and `1 200 h`](FF3-interval-field-without-unit.md)
- [FF4: `EXPLAIN (ANALYSE)` was refused](FF4-explain-analyse-option.md)
- [FF5: independent calls of a searched CASE were taken for one shared operand](FF5-independent-calls-match-a-shared-operand.md)
- [FF7: a volatile window key that repeats a select list item was evaluated again](FF7-volatile-window-key.md)
- [FG1: steady large commits postponed the transfer of leadership without limit](FG1-large-commits-postpone-transfer.md)
- [FH1: a sort key with a volatile operand of IN does not match its item](FH1-volatile-operand-of-in-as-a-key.md)
- [FH2: a volatile call in a derived table of a correlated subquery is shared by outer rows](FH2-volatile-call-in-a-derived-table.md)
- [FH3: the loader misread a negative interval in the style sql_standard](FH3-negative-standard-interval.md)
- [FH4: a key over a volatile view did not match if a WITH item was analyzed twice](FH4-sources-of-a-discarded-analysis.md)
- [FH6: a volatile item that a window key repeats had one value for all outer rows](FH6-window-key-in-a-correlated-subquery.md)
- [FH7: a set-returning item that is a part of a group key gets 42803](FH7-set-returning-item-in-a-key.md)
- [GA1: intact Parquet files with the codec LZ4 loaded other values](GA1-parquet-lz4.md)
- [GA2: clients that hung up ended a coordinator, or closed its HTTP port](GA2-abandoned-connections-leak.md)
- [GA3: with five managers, a forgotten vote elected a second leader](GA3-forgotten-vote-elects-second-leader.md)
- [GA4: one user's HTTP polling stalled every team](GA4-password-hashing-stalls-teams.md)
- [GA5: old dates of Spark and Hive loaded days off](GA5-legacy-calendar.md)
- [GA6: deleted values stayed in the statements that had written them](GA6-statement-text-outlives-erasure.md)
- [GA7: both client ports accepted CBC and SHA-1](GA7-weak-cipher-suites.md)
- [GC1: paging the console's finished tickets skipped some and repeated others](GC1-paging-skips-tickets.md)
- [GC2: EXPLAIN ANALYZE showed negative times](GC2-negative-operator-times.md)
- [GC3: the team form undid another administrator's change](GC3-team-form-undoes-change.md)
- [GC4: small errors of the console](GC4-console-errors.md)
- [GD1: a read in splits returned extra rows](GD1-splits-repeat-a-varying-input.md)
- [GD2: outer rows shared a volatile call of a correlated subquery](GD2-outer-rows-share-a-call.md)
- [GD3 and GD4: MERGE, OR and AND did not guard their subqueries (partly open)](GD3-unguarded-merge-and-or.md)
- [GD5: a column's name was used as a flag](GD5-column-name-as-a-flag.md)
- [GR1: an outer column that is a key of a grouping set was not NULL in totals](GR1-outer-column-as-a-key.md)
- [GR2: an outer aggregate inside another aggregate gave an internal error](GR2-nested-outer-aggregate.md)
- [GR3: the operand of a subquery was parsed for rows that a join removes](GR3-cast-before-an-inner-join.md)
- [GR4: time zone rules came from each node's JDK](GR4-zone-rules-of-the-jdk.md)
- [GR5: three refusals that the manual did not list](GR5-unlisted-refusals.md)
- [GS1: the error of a write did not mention two full disks](GS1-full-disks-not-named.md)
- [GS2: a paused replica stalled writes for 6.5 s](GS2-write-waits-for-silent-replica.md)
- [GU1: the data directory of an Iceberg table loaded deleted rows](GU1-lake-table-files.md)
- [GU2: ADBC returned every column as raw bytes](GU2-regproc-columns-print-oids.md)
- [GU3: the loader read "" as NULL, and one NaN made an amount column double precision](GU3-empty-string-and-nan.md)
- [GU4: a teammate could fetch another user's result](GU4-results-belong-to-the-team.md)
- [GU5: a revocation from the owning team did nothing](GU5-revoke-from-the-owner.md)
- [HA1: a cast to oid revealed the rows that a view removes](HA1-oid-cast-reveals-filtered-rows.md)
- [HC1: A transaction committed although its WITH HOLD cursor failed](HC1-held-cursor-fails-after-commit.md)
- [HN1: a guard after OR made a hash join quadratic](HN1-guard-over-a-cross-product.md)
- [HN2: an unused volatile column made a correlated subquery fail](HN2-refusal-of-an-unused-call.md)
- [HN3: two kinds of views of 0.5.0 gave 42803](HN3-old-views-with-lenient-grouping.md)
- [HN4: a CASE with a volatile operand padded its numerics](HN4-scale-under-a-volatile-case.md)
- [HN5: a frame offset decided a parameter's type too early](HN5-frame-offset-types-a-parameter.md)
- [KC1: a machine's loss at peak failed queries on 400 workers](KC1-congestion-after-machine-loss.md)
- [KC2: Concurrent DISTINCTs of long strings exhausted a heap](KC2-distinct-of-long-strings.md)
- [KC3: A call on one huge value could not be canceled](KC3-call-without-checkpoint.md)
- [KC4: A released grant in a long call delays every team on its worker (open)](KC4-fence-waits-for-long-call.md)
- [KC5: a manager that crashes while one of three is down stays passive](KC5-restart-while-one-manager-is-down.md)
- [KC7: Messages in transport queues counted against no team](KC7-uncounted-transport-queues.md)
- [KC9: Calls without checkpoints could stall another team](KC9-long-calls-hold-all-carriers.md)
- [KC10: a huge commit stops admission while it is applied](KC10-huge-commit-stops-admission.md)
- [KC12: files and directories that a power failure could remove](KC12-missing-synchronizations.md)
- [KC17: five managers needed 45 s for their first quorum](KC17-slow-first-quorum.md)
- [KC18: 275 queries failed at once in the close in which the leader lost power](KC18-failures-at-leader-power-loss.md)
- [KC19: false alarms delay the verdicts on unreachable workers](KC19-false-alarms-delay-verdicts.md)
- [KC21: A write held a file for each shard, and deletion bitmaps filled the heap](KC21-open-files-and-deletion-bitmaps.md)
- [KC22: Finished queries deviate from the weighted share (not a bug)](KC22-finished-queries-by-weight.md)
- [KC23: A flood raises the p99 of other teams (not a bug)](KC23-shared-collection-pauses.md)
- [KC24: A requeued query can wait for the holder of the space priority (not a bug)](KC24-wait-for-space-priority.md)
- [KC25: A MERGE of wide rows got 53200 instead of spilling](KC25-merge-fails-on-small-workers.md)
- [KC25b: Dictionaries of scanned columns exhausted the heap and ended workers](KC25b-dictionaries-fill-heap.md)
- [KC26: A MERGE beside an INSERT of other keys can get 40001 (not a bug)](KC26-merge-beside-insert.md)
- [KC28: a saturated coordinator's heartbeat was 6 s late](KC28-late-coordinator-heartbeat.md)
- [KC29: Backfill lengthens the wait of full-width queries (not a bug)](KC29-backfill-delays-wide-queries.md)
- [KC32: A power loss erased the end of workers' audit logs](KC32-unsynchronized-audit-log.md)
- [KC33: A message above 256 MiB gave a broken pipe instead of 08P01](KC33-oversized-message-breaks-pipe.md)
- [KC34: Every user can read the total size of all tables (not a bug)](KC34-total-size-in-metrics.md)
- [KQ2 (also KC30): nullif lost the precision of its left operand](KQ2-nullif-precision.md)
- [KQ3: Time literals in definitions from before 0.3.0 followed the reader](KQ3-unbound-literals-of-old-views.md)
- [KQ4: Copies of text that 0.1.0 shifted are not detected (open)](KQ4-copies-of-shifted-text.md)
- [KQ5 (also KC27): CASE does not guard every subquery (partly open)](KQ5-unguarded-subqueries.md)
- [KQ7: A percentile returns any one of equal intervals (not a bug)](KQ7-percentile-of-equal-intervals.md)
- [KQ8: a sort by a constant read every row before its limit](KQ8-constant-sort-key.md)
- [KQ10: A pass over one large expression could not be canceled](KQ10-uncancelable-expression-pass.md)
- [KQ12: A subquery fails for rows that no outer row matches (partly open)](KQ12-errors-in-unmatched-rows.md)
- [KQ13: Aggregates, quotients and volatile values saw padded numerics](KQ13-padded-scales.md)
- [KQ14: A view's shown definition gained an added column](KQ14-shown-view-gains-column.md)
- [KQ15: mode() of a bpchar lost its padding](KQ15-mode-drops-padding.md)
- [KQ16: Large string_agg results and recursive UNIONs cannot spill (not a bug)](KQ16-aggregates-that-cannot-spill.md)
- [KQ18: The last digits of floats depend on order and platform (not a bug)](KQ18-floating-point-last-digits.md)
- [KQ19: CREATE TABLE AS can choose other type modifiers than PostgreSQL](KQ19-create-table-as-modifiers.md)
- [KQ20: Two deliberate differences were missing from the manual](KQ20-unlisted-definition-differences.md)
- [KQ21: Equal window and set-returning calls shared their volatile arguments](KQ21-merged-volatile-calls.md)
- [KQ22: A view's regclass literal was resolved for each reader](KQ22-regclass-literal-of-view.md)
- [KS2: a forced recovery from a manager that was down for over 24 hours lacked files](KS2-recovery-from-long-absent-manager.md)
- [KS4: a file that no replica has stopped the repair of healthy tables](KS4-lost-file-stops-repair.md)
- [KS6: A full restore exceeded the limit of a commit record](KS6-restore-exceeds-commit-limit.md)
- [KS7 (also KC31): VACUUM waited without end for a rewrite that always failed](KS7-vacuum-waits-without-end.md)
- [KS8: some total rows loaded as data](KS8-total-rows-load-as-data.md)
- [KS11: changing the managers needs a forced recovery](KS11-changing-the-managers.md)
- [KS12: The login limit is per coordinator, user and address (not a bug)](KS12-scope-of-login-limit.md)
- [KS15: Deleted segments stayed in the segment log](KS15-erased-rows-in-segment-log.md)
- [KS17: the container image was never built, and the systemd unit never started](KS17-unverified-container-and-unit.md)
- [KS18: A FunctionCall message ended the connection](KS18-function-call-ends-connection.md)
- [TA1: Queued queries of a large view exhausted a coordinator's heap](TA1-queued-analyses-fill-heap.md)
- [TA2: Queued tickets failed when their coordinator stopped](TA2-plan-timeout-of-busy-adopter.md)
- [TA3: Long queued statements failed at a handover](TA3-long-tickets-fail-at-handover.md)
- [TA4: A failed adoption leaked its team's statement memory](TA4-failed-adoption-leaks-memory.md)
- [TA5: One commit ended the managers](TA5-large-commit-ends-managers.md)
- [TB1: an analyst's ticket list ended at 99 without Next](TB1-console-page-ends-early.md)
- [TB2: a cancelled ticket stayed running in the list of all tickets](TB2-console-search-stays-stale.md)
- [TB3: with Live off, a paused team still showed as not paused](TB3-console-pause-not-shown.md)
- [TB4: a transaction's idle time showed as its ticket's wait](TB4-console-idle-time-as-wait.md)
- [TB5: the link to a superuser's blocking ticket was dead](TB5-console-dead-blocker-link.md)
- [TB6: two messages of the console named a wrong cause](TB6-console-wrong-causes.md)
- [TC1: DISCARD TEMP committed the open transaction](TC1-discard-temp-commits.md)
- [TC2: Values were returned under the wrong column names](TC2-stale-column-names.md)
- [TC3: a change of a user undoes confirmed revocations](TC3-user-change-undoes-revocation.md)
- [TC4: a partition directory with a text value crashed the loader](TC4-partition-load-crashes.md)
- [TC5: the codes 1.1 and 1.10 became one number](TC5-load-merges-codes.md)
- [TC6: the loader misread 24-Jan-31 and UTC+02:00](TC6-load-misreads-dates.md)
- [TC7: a padded footer and a line of dashes loaded as rows](TC7-load-keeps-report-rows.md)
- [TC8: a new team reads a dropped team's results](TC8-new-team-reads-dropped-results.md)
- [TC9: Transaction modes, custom settings and scripts differed from PostgreSQL](TC9-transaction-modes-and-scripts.md)
- [TC10: --decimal-mark changed a Parquet list of doubles](TC10-parquet-list-times-1000.md)
- [TD1: a snapshot regains a revoked privilege](TD1-snapshot-regains-privilege.md)
- [TD2: renaming a view undoes a confirmed replacement](TD2-view-rename-undoes-replacement.md)
- [TD3: a commit changes a later object of the same name](TD3-commit-changes-later-object.md)
- [TD4: a view that is created during a rebuild returns another column](TD4-view-reads-other-column.md)
- [TE1: A type change exposed its interim column](TE1-interim-column-in-whole-row.md)
- [TE2: USING DEFAULT overwrote a column](TE2-using-default.md)
- [TH1: An HTTP result mixed the pages of two attempts](TH1-result-of-two-attempts.md)
- [TH2: a leader that no coordinator could reach was not replaced](TH2-unreachable-leader.md)
- [TK1: a cached join table had times of another session's zone](TK1-join-cache-time-zone.md)
- [TK2: The last digit of a float differed from PostgreSQL's](TK2-float-digits.md)
- [TL1: the loader refused every doubled quote](TL1-doubled-quotes.md)
- [TO1: One damaged segment left a backup without a manifest](TO1-backup-without-manifest.md)
- [TO2: a rolling restart failed an open write](TO2-restart-fails-open-write.md)
- [TO3: A restore kept a storage limit that the backup did not have](TO3-restore-keeps-storage-limit.md)
- [TO4: A backup started over without limit beside steady writes](TO4-backup-never-finishes.md)
- [TO5: workers deleted the only copies of a table after a forced recovery](TO5-recovery-deletes-moved-shards.md)
- [TO6: One row above 64 MiB failed a whole restore](TO6-wide-row-blocks-restore.md)
- [TO7: on two hosts, one stopped worker failed every write for 60 s](TO7-second-host-repair.md)
- [TQ1: a cached join table kept an earlier query's condition](TQ1-join-cache-range-index.md)
- [TQ2: a filter on a full join's merged key lost or added rows](TQ2-full-join-merged-key.md)
- [TQ3: a join on a constant column of a joined subquery tested every pair](TQ3-constant-key-nested-loop.md)
- [TQ4: Three differences were missing from the manual](TQ4-unlisted-differences.md)
- [TS1: workers became drained with the only copies of a replicated table](TS1-drained-with-only-copy.md)
- [TS2: a drained worker counted as the second copy of a write](TS2-drained-worker-counts-as-copy.md)
- [TS3: a gzip file that was cut in a later member's header loaded in part](TS3-truncated-gzip-loads.md)
- [TS4: two spellings of a column's name made two columns](TS4-load-splits-one-column.md)
- [TS6: An HTTP write with a used request id never ran](TS6-http-request-id-with-other-sql.md)
- [TS7: CREATE VIEW and DROP COLUMN both commit](TS7-view-and-drop-column.md)
- [TS8 (also KS9): 24.000 in a comma-separated file is 24 (not a bug)](TS8-point-in-plain-csv.md)
- [TS9: Conflicts used up the attempts of an HTTP write](TS9-conflicts-use-up-attempts.md)
- [TS10: managers from old copies of their disks served the old state](TS10-manager-from-old-copy.md)
- [TS11: a lone manager lost the damaged end of its log without a message](TS11-damaged-log-tail.md)
- [TS12: a leader that no worker could reach marked all of them dead](TS12-leader-cut-from-workers.md)
- [TS13: files that only a snapshot needs were not repaired or moved](TS13-snapshot-files-not-copied.md)
- [TW1: VACUUM returned while an erased row was still stored](TW1-vacuum-and-queued-merge.md)
- [TW2: TRUNCATE after a split read discarded a confirmed write](TW2-split-read-version.md)
- [TW3: an idle transaction stopped a drain without limit](TW3-idle-write-stops-drain.md)
- [TW4: one full disk stopped the repair of other replicas](TW4-full-disk-stops-repair.md)
- [TW5: a snapshot kept the old placement](TW5-snapshot-keeps-placement.md)
- [TW6: Concurrent MERGEs inserted one key twice](TW6-merge-keys.md)
- [TW7: The repeat of an open request read its write twice, or failed](TW7-repeat-of-open-request.md)
- [TW8: Some first uses of a table did not start its guard](TW8-first-use-without-ticket.md)
- [TW9: a worker did not repair a removed `segments` directory](TW9-removed-segment-directory.md)
- [TX1: an unreadable sector of a segment ended the worker](TX1-bad-sector-ends-worker.md)
- [TX2: an unreadable sector kept a node from starting](TX2-bad-sector-prevents-start.md)
- [TX3: files that fastparquet wrote were refused](TX3-fastparquet-files-refused.md)
- [TX4: a whole Parquet float lost its last digits](TX4-parquet-float-to-integer-rounds.md)
- [TX5 (also TS5): --time-zone shifted a list of INT96 timestamps](TX5-parquet-int96-list-shifted.md)
- [TX6: a pandas range index loaded as NULL, and a period as its ordinal](TX6-parquet-pandas-metadata-ignored.md)
- [UH1: A queued write read a view's old definition with new data](UH1-queued-write-with-old-view.md)
- [UH2: A retry got the failed run's result, and truncated unseen rows](UH2-retry-with-retained-read.md)
- [UH3: A queued HTTP schema change failed if its table had changed](UH3-queued-http-schema-change.md)
- [UH4: An HTTP query read a newer view with its grant's older data](UH4-http-query-with-newer-view.md)
- [UH5: An exact repeat got 23505 if a parameter type had been inferred](UH5-repeat-with-inferred-parameters.md)
- [UH6: CREATE TABLE AS stored values under other columns' names](UH6-create-table-as-column-order.md)
- [UH7: a write hung after a connection between workers closed on one side](UH7-write-hangs-after-one-sided-close.md)
- [UH8: After a repeat, a temporary table's name meant a permanent table](UH8-repeat-skips-temporary-table.md)
- [UH9: A read got the retained result of one with other settings](UH9-retained-read-with-other-settings.md)
- [UL1: the manual's 1.2E+3 was refused for an integer column](UL1-exponent-refused-for-bigint.md)
- [UO1: A large catalog could not be backed up](UO1-large-catalog-backup.md)
- [UO2: a forced recovery applied a commit whose files were deleted](UO2-recovery-applies-aborted-commit.md)
- [UO3: two forced recoveries from one generation assigned the same write ids](UO3-second-recovery-reuses-write-ids.md)
- [UO4: after an upgrade, a view on a system table returned values under other names](UO4-system-view-columns-shift.md)
- [UO5: cluster start-node on a copied directory ran the original's data](UO5-copied-directory-runs-original.md)
- [UO6: the loss of one of two hosts blocks writes until `DROP NODE`](UO6-lost-host-blocks-writes.md)
- [UO7: restore --table accepts a dropped owner](UO7-restore-table-without-owner.md)
- [UO8: A backup could not be restored onto workers with fewer threads](UO8-restore-onto-smaller-workers.md)
- [UQ1: after a canceled FETCH, a cursor skipped rows and ended normally](UQ1-cursor-skips-rows.md)
- [UQ2: A statement was parsed against a catalog older than a confirmed change](UQ2-parse-with-stale-catalog.md)
- [UQ3: A constant key of ROLLUP replaced every equal constant](UQ3-constant-grouping-key.md)
- [UQ4: Four differences gave a wrong value without an error](UQ4-unlisted-wrong-values.md)
- [VA1: a commit changes a later schema with the same name and owner](VA1-later-schema-of-same-owner.md)
- [VA2: a snapshot ignores USAGE on the schema to which its table has moved](VA2-snapshot-of-moved-table.md)
- [VA3: ADD COLUMN conflicts with CREATE VIEW](VA3-add-column-conflicts-with-view.md)
- [VB1: A retry with two request ids still got an earlier result](VB1-retry-with-two-retained-reads.md)
- [VB2: Concurrent HTTP schema changes failed with 40001](VB2-concurrent-http-schema-changes.md)
- [VB3: The first use of an HTTP request id got 409, but committed](VB3-unpaired-surrogate-in-submission.md)
- [VC1: A ticket whose plan was discarded ran after later tickets](VC1-discarded-plan-reorders-tickets.md)
- [VC2: A granted statement waited for another team's analysis memory](VC2-granted-statement-waits-for-other-team.md)
- [VC3: Forced recovery of each of three equal logs made the replicas differ](VC3-recovery-of-each-manager-diverges.md)
- [VD1: Bitwise NOT failed on a filtering view](VD1-bitwise-not-on-a-view.md)
- [VD2: `Item 1.1` and `Item 11` became one column](VD2-numbered-columns-merged.md)
- [VD3: one `19.10` made a large column of prices text](VD3-price-column-becomes-text.md)
- [VD4: ordinary pandas files were refused](VD4-ordinary-pandas-files-refused.md)
- [VD5: one column of dates was read in two orders](VD5-two-date-orders-in-one-column.md)
- [VD6: The protection of subqueries from errors made them quadratic](VD6-guards-make-subqueries-quadratic.md)
- [VD7: A sorted literal did not match its key of ROLLUP](VD7-sorted-literal-as-rollup-key.md)
- [VD8: a small file's last row was taken for a total](VD8-data-row-taken-for-total.md)
- [VD9: the double 1e23 was refused for a `real` column](VD9-large-double-refused-for-real.md)
- [VD10: an identifier that a spreadsheet had rounded loaded as an integer](VD10-rounded-identifier-loads.md)
- [VD11: a damaged Parquet footer lost the last column](VD11-damaged-footer-loses-column.md)
- [VE1: a stopping worker did not wait for a write of the last second](VE1-stop-misses-recent-write.md)
- [VE2: a planned restart failed a write that began during the stop](VE2-write-during-worker-stop.md)
- [VE4: The rows of a restore stayed after its coordinator was lost](VE4-lost-restore-keeps-rows.md)
- [VE5: In a view, `*` included the system columns of a catalog table](VE5-view-star-includes-system-column.md)
- [VE6: A log record that was damaged at a worker's start was never erased](VE6-damaged-record-never-erased.md)
- [VE7: VACUUM waited without end while a shard had one live replica](VE7-vacuum-with-one-replica.md)
- [VF1: An exact repeat got 23505 for a permanent view](VF1-repeat-refused-for-permanent-view.md)
- [VF2: After a repeat, a DELETE emptied a permanent table instead of a temporary one](VF2-repeat-skips-rename-of-earlier-table.md)
- [VF3: A MERGE of 23 text columns gets 53200 on workers with 32 MB](VF3-wide-merge-on-small-workers.md)
- [VF4: A team waited for analysis memory within its own share](VF4-team-waits-within-its-share.md)
- [VG1: A repeat missed a hidden table on a later search path](VG1-repeat-changes-search-path.md)
- [VG2: After a repeat, an INSERT went to a temporary table that should have been dropped](VG2-repeat-keeps-temporary-table.md)
- [VG3: After 08007, a session did not notice the loss of its temporary schema](VG3-unknown-outcome-of-temporary-schema.md)
- [VG4: The codes 250.1 and 250.10 became one number again](VG4-sparse-codes-become-numbers.md)
- [VG5: A second report's title of two cells loaded as a row](VG5-title-of-two-cells-loads.md)
- [VG6: Cancelling the repeat of an adopted read did not stop it](VG6-cancelled-repeat-keeps-running.md)
- [VH1: DROP NODE bypassed a drain's wait for an absent manager](VH1-drop-node-skips-wait-for-manager.md)
- [VH2: A stopping worker missed an open write while the leader was paused](VH2-stop-during-paused-leader.md)
- [VI1: An error quoted a removed row of a view that calls a volatile function](VI1-subquery-reads-below-a-volatile-view.md)
- [VI2: A group key with a subquery was not recognized under CASE or in parentheses](VI2-group-key-under-case.md)
- [VI3: The protection of a subquery's arithmetic read a cross product](VI3-domain-reads-a-cross-product.md)
- [VI4: Ordinary date conditions on a view timed out](VI4-date-conditions-stay-above-views.md)
- [VJ1: A later query of a snapshot got a retained result](VJ1-later-read-of-snapshot-retained.md)
- [VJ2: `SET LOCAL search_path` defeated the check of skipped temporary tables](VJ2-local-search-path-hides-skipped-table.md)
- [VJ3: A split read joined old rows with a new catalog](VJ3-splits-with-newer-catalog.md)
- [VJ4: A queued DELETE read gangway.shards as of its submission](VJ4-queued-statement-reads-old-system-tables.md)
- [VJ5: A repeat that is cancelled before a lease expires leaves its ticket running (not a bug)](VJ5-repeat-cancelled-before-expiry.md)
- [VK1: A statement sees its own ticket (not a bug)](VK1-statement-sees-own-ticket.md)
- [VR1: Repeated DROP COLUMN stopped a table's compaction](VR1-repeated-marks-stop-compaction.md)
- [WH1: a queued statement joined old catalog tables with new rows](WH1-queued-statement-reads-old-catalog-tables.md)
- [WH2: an UPDATE of a table that was replaced in the queue conflicted with every write](WH2-update-of-replaced-table-conflicts.md)
- [WH3: A guard required a definition that was rolled back](WH3-guard-with-uncommitted-version.md)
- [WH4: A repeat read a write twice if `set_config` set its id after it](WH4-set-config-repeat-reads-twice.md)
- [WH5: Three exact repeats failed on every retry](WH5-exact-repeats-fail.md)
- [WH6: An adopted prepared read parsed its literals again](WH6-adopted-read-parses-literals-again.md)
- [WH7: A lagging coordinator refused an `INSERT`, and explained a dropped table](WH7-lagging-insert-and-explain.md)
- [WH8: A retry mixed a retained result with a new snapshot](WH8-retained-read-in-new-snapshot.md)
- [WH9: A write with another kind of parameter counted as a repeat](WH9-parameter-kinds-not-compared.md)
- [WL1: The manual implied that a request id outlives a rollback](WL1-request-id-after-rollback.md)
- [WL2: A MERGE commits beside an UPDATE to its key (not a bug)](WL2-merge-beside-update.md)
- [WL3: A failed HTTP ticket hid a later commit of its request id](WL3-failed-ticket-hides-commit.md)
- [WL5: The loader confused columns that differ in a symbol, and dropped an index](WL5-load-ignores-unit-symbols.md)
- [WL6: A subquery read a key expression instead of the key column](WL6-subquery-reads-key-expression.md)
- [WL7: A whole row of a catalog table had its system columns](WL7-whole-row-has-system-columns.md)
- [WL8: An aggregate with DISTINCT could not be ordered by its subquery](WL8-distinct-aggregate-ordered-by-subquery.md)
- [WL9: Under CASE, a join key that parses text needs a nested loop (partly open)](WL9-guard-hides-parsed-join-key.md)
- [WO1 (also VE3): A restore reported success with empty tables](WO1-restore-publishes-empty-tables.md)
- [WO2: the loader dropped a named zone, and a time without colons](WO2-zone-and-time-dropped.md)
- [WO3: the loader took a wrapped header for a title, and a repeated title for a row](WO3-titles-and-rows-confused.md)
- [WO4: SIGTERM to a coordinator failed its restore](WO4-stopping-coordinator-fails-restore.md)
- [WO5: a drain omitted the files that only an absent manager's log lists](WO5-drain-omits-files-of-absent-manager.md)
- [WO6: A DELETE on a lost temporary table emptied the permanent one](WO6-lost-temporary-schema.md)
- [WO7: The repeat of a long HTTP write of 0.2.0 got 409](WO7-repeat-of-long-statement-after-upgrade.md)
- [WQ1: A domain applied the outer condition to rows that a rank removes](WQ1-domain-filters-removed-rows.md)
- [WQ2: A group key with a subquery was not recognized when repeated](WQ2-repeated-subquery-key.md)
- [WQ3: Errors from rows that the query excludes (partly open)](WQ3-errors-from-excluded-rows.md)
- [WQ4: A script without `BEGIN` could not declare a cursor](WQ4-cursor-in-script.md)
- [WQ4: Subqueries as constant arguments, and two number templates](WQ4-subquery-arguments-and-templates.md)
- [XH1: an HTTP statement read catalog tables in a later version than stored tables](XH1-http-statement-reads-two-versions.md)
- [XH2: a query after an uncommitted increase of thread_limit blocked its team](XH2-uncommitted-thread-limit.md)
- [XH3: EXPLAIN ANALYZE failed with XX000 in a busy team](XH3-explain-of-resized-plan.md)
- [XH4: a MERGE conflicted with inserts on both sides of its keys](XH4-merge-between-key-ranges.md)
- [XH5: an exact repeat got 23505 if its original followed SET LOCAL ROLE](XH5-repeat-after-local-role.md)
- [XH6: one session's request ids could fill a coordinator's heap](XH6-request-ids-not-counted.md)
- [XH7: an adopted HTTP ticket and its team's cursors deadlocked](XH7-ticket-waits-for-memory-of-later-tickets.md)
- [XO1: a drain deleted the only copies when the remaining worker returned with an empty disk](XO1-drain-trusts-an-empty-disk.md)
- [XO2: without a UTF-8 locale, a load destroyed partition values](XO2-partition-names-without-locale.md)
- [XO3: three spellings in CSV files were misread](XO3-three-csv-misreads.md)
- [XO4: a drain that left one worker deleted the only good copy of a segment](XO4-drain-deletes-the-only-good-copy.md)
- [XO5: `pg_dump --schema-only` failed on every cluster](XO5-dump-of-system-tables.md)
- [XO6: Exported views lost their column names, or could not be loaded](XO6-exported-view-names.md)
- [XO7: A view bound only one copy of a repeated time literal](XO7-repeated-literal-of-a-view.md)
- [XO8: A view that named `pg_temp.t` could not be read](XO8-view-names-pg-temp.md)
- [XQ1: GROUP BY on the merged key of a full join returned a group several times](XQ1-groups-of-merged-key.md)
- [XQ2: Conditions were expanded before they were matched with grouping keys](XQ2-conditions-and-grouping-keys.md)
- [XQ3: a join on validity periods dropped rows with a NULL date](XQ3-period-without-bounds.md)
- [XQ4: references to a WITH item saw different rows if it had a shared query of its own](XQ4-nested-shared-queries.md)
- [XQ5: Five small differences from PostgreSQL](XQ5-small-sql-differences.md)
- [XQ6: a volatile value in LATERAL VALUES differed between workers](XQ6-volatile-lateral-values.md)
- [YD1: DROP NODE without a drain does not verify the last worker's files](YD1-drop-node-without-a-drain-verifies-no-checksums.md)
- [YL1: a sparse row of units loaded as data](YL1-row-of-units.md)
- [YL2: a total with the label Net or Balance loaded as data](YL2-total-labeled-net.md)
- [YL3: a missing timestamp loaded as a day of 1677](YL3-missing-timestamp-in-1677.md)
- [YL4: a PyArrow file to which fastparquet had appended was refused](YL4-file-that-fastparquet-appended-to.md)
- [YM1: a coordinator that ran through a forced recovery stopped serving](YM1-coordinator-through-recovery.md)
- [YM2: an unreachable leader stayed for 30 s after a transfer of leadership](YM2-cooldown-keeps-unreachable-leader.md)
- [YM3: a cancelled large commit took effect after the session's next statement](YM3-large-commit-after-cancel.md)
- [YM4: a new team got the privileges that 0.4.0 left for a dropped team](YM4-new-team-inherits-old-grants.md)
- [YM5: `VACUUM` and `ANALYZE` of all tables failed if one was dropped meanwhile](YM5-vacuum-beside-drop.md)
- [YM6: a segment log file with a read error kept deleted rows](YM6-unreadable-log-file-never-erased.md)
- [YQ1: A percentile's fraction read a group key that the grouping set omits](YQ1-fraction-in-subtotal.md)
- [YR1: Loading times together with durations ended in a stack trace](YR1-load-time-with-duration.md)
- [YR2: `--null` was ignored for Parquet text](YR2-null-option-for-parquet.md)
- [YR3: The footer of SQL*Plus loaded as a row](YR3-sqlplus-footer.md)
- [YS1: a commit counted a file that was damaged during a planned restart](YS1-inventory-ignores-damage.md)
- [YS2: a new table inherited a dropped table's dead workers](YS2-new-table-inherits-dead-workers.md)
- [YS3: `ANALYZE` failed if a column was dropped meanwhile](YS3-analyze-beside-drop-column.md)
- [YS4: a snapshot could not read an empty dropped table after a drain](YS4-snapshot-of-empty-dropped-table.md)
- [YS5: `gangway.shards` omitted the repair of a dropped table's retained files](YS5-shards-omits-dropped-tables.md)
- [YS6: the files of a manager that stopped during its catch-up were not repaired](YS6-catch-up-files-not-repaired.md)
- [YS7: a commit counted a file that was damaged after its `fsync`](YS7-commit-counts-damaged-file.md)
- [YW1: A write of wide generated rows failed with 53200](YW1-generated-rows-exceed-session-memory.md)
- [ZB1: a first row of missing values was refused as a row of units](ZB1-null-row-taken-for-units.md)
- [ZB2: the columns >30 days and >=30 days became one](ZB2-comparison-signs-in-names.md)
- [ZB3: a numeric power was wrong for an exponent above 1.8e308, and near a tie](ZB3-power-with-huge-exponent.md)
- [ZC1: under GROUP BY, a nested subquery over an array took quadratic time](ZC1-inlined-array-under-group-by.md)
- [ZC4: DISTINCT over volatile rows of LATERAL VALUES lost rows](ZC4-distinct-of-volatile-values.md)
- [ZC5: under CASE, a key with a subquery in nullif or before IN was not matched](ZC5-subquery-operand-of-a-key.md)
- [ZD1: under steady writes, a drain stalled and DROP NODE was refused](ZD1-drain-stalls-under-writes.md)
- [ZD2: the rule for the footer of SQL*Plus dropped a row, and missed a footer](ZD2-footer-after-several-lines.md)
- [ZD3: NOT (k IS NOT NULL) no longer matched the key k IS NULL](ZD3-double-negation-of-a-key.md)
- [ZE2: a volatile key was evaluated once for each grouping set](ZE2-volatile-grouping-key.md)
- [ZE3: an exact tie of a numeric power was rounded down](ZE3-exact-tie-of-a-power.md)
- [ZE5: a first row with only a code was refused as a row of units](ZE5-label-taken-for-units.md)
- [ZF1: after the loss of one of two hosts, a recreated table refused writes](ZF1-recreated-table-on-two-hosts.md)
- [ZF2: DROP NODE needed no drain beside a dead worker, or beside another DROP NODE](ZF2-last-worker-beside-a-dead-one.md)
- [ZF3: under heavy compaction, a drain to one worker stalled and filled its heap](ZF3-verification-behind-deletions.md)
- [ZF4: ANALYZE gave 42703 beside a replaced table or a renamed column](ZF4-analyze-of-a-replaced-table.md)
- [ZF5: a backlog of small files filled a worker's heap](ZF5-files-fill-the-heap.md)
- [Show the priorities that apply, and refuse `ALTER TICKET` on every started ticket](priority-defaults-and-finished-tickets.md)
- [Show the priorities that apply, and refuse `ALTER TICKET` on every started ticket](priority-defaults-and-finished-tickets.md)
- [Measure what the fixes of 0.5.0 cost](../cost-of-fixes-0.5.0.md)
- [Settle twenty contradictions between the documents of 0.4.0](../document-contradictions.md)
- [The test of wiped and corrupt replicas assumed that no shard moves](../replica-test-assumed-fixed-placement.md)
- [The soak test read the Raft log at an arbitrary point of its cycle](../soak-sampled-a-sawtooth.md)
- [The test of upgraded clusters assumed that all workers register together](../upgrade-test-assumed-fixed-placement.md)
- [View barriers: errors and measurements reveal removed rows](../view-errors-reveal-rows.md)
- [Keep a chosen shard count that was once the default](chosen-shard-count-outgrown.md)
- [The kept input of a COPY failed its team's cursors](copy-spool-fails-cursors.md)
- [Cursors retained the result cache's aggregate states](cursors-retain-aggregate-states.md)
- [A dropped column returned in a snapshot's dropped table](dropped-column-returns-in-a-snapshot.md)
- [A new leader marked every live worker dead](half-open-connections-of-a-follower.md)
- [Erase hot keys whatever layout changes precede or accompany `VACUUM`](hot-keys-and-vacuum.md)
- [A paused coordinator delayed the others' reads every second](paused-coordinator-delays-reads.md)
- [A request id ignored the snapshot](request-id-ignores-the-snapshot.md)
- [A shortage of segments removed the history with most bytes](segment-shortage-frees-bytes.md)
- [Check history files in every simulated run, and keep the late worker](simulator-history-and-late-workers.md)
- [The stored result of a replaced table had other privileges than its read](stored-result-of-a-replaced-table.md)
- [Two restores of an empty table duplicated every row](two-restores-duplicate-rows.md)
- [UNDROP and DROP in one transaction made a table unrecoverable](undrop-and-drop-in-one-commit.md)
- [VACUUM left deleted rows in the history](vacuum-beside-the-end-of-an-epoch.md)
- [Views rounded the values of converted columns](views-round-converted-columns.md)
- [A schema dump lost identity columns, and could not load serial ones](dump-loses-identity-columns.md)
- [A key violation showed stored values to a user without SELECT](key-violation-shows-unreadable-values.md)
- [A batch reported a RETURNING error for its first statement](returning-error-of-an-earlier-statement.md)
- [setval changed the sequence of another table](setval-changes-another-table.md)
- [A reverted cluster's backup could reuse the lost rows](backup-of-a-reverted-cluster.md)
- [Bound a Parquet batch by its expanded size](dictionary-expands-a-parquet-batch.md)
- [Refuse an export under the key of an object](export-hides-an-object.md)
- [Keep a JSON null in a Parquet list](json-null-in-a-parquet-list.md)
- [Load no part of an export that finishes during the listing](load-of-a-partly-published-export.md)
- [Restore nothing of a version that is pruned meanwhile](restore-of-a-pruned-version.md)
- [RESTORE TABLE failed on a converted key column, and left sequences behind its rows](restore-table-and-keys.md)
- [Give a restored copy of a table its own sequence name](restored-copy-shares-a-sequence-name.md)
- [A former only manager started a second group](former-only-manager-starts-a-second-group.md)
- [An epoch knew only its last definition](past-columns-and-unpopulated-views.md)
- [A coordinator's pause counted as a query's computation](pause-counts-as-computation.md)
- [An expired certificate replaced a valid one](expired-certificate-replaces-a-valid-one.md)
- [A forced recovery did not start with outdated `--managers`](recovery-with-outdated-manager-options.md)
- [The query history omitted prepared statements, and kept some secrets](history-of-execute-and-of-failed-secrets.md)
- [One team could fill every disk with query history](query-history-fills-the-disks.md)
- [A refused write named only one of two failed disks](last-attempt-names-one-disk.md)
- [A refresh gave one user's privileges to the whole team](refresh-with-personal-privileges.md)
- [No team could create a view of its query history](view-of-the-query-history.md)
- [Two open transactions made a third team's lookups fail](open-transactions-fill-the-history-outbox.md)
- [An expired user could still commit and fetch](commit-of-an-expired-user.md)
- [Small writes to a table with a key failed on a large cluster](keyed-write-on-a-remote-writer.md)
