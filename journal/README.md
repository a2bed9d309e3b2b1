# Design journal

One file per decision, with its options, measurements and wrong guesses. Unlike `docs/`, entries keep their history.

## Admission and teams

- [Admit whole vectors by team order, current share, one earmark and aging](admission-policy.md)
- [Set threads aside so that a short query waits only for its own team](team-floor.md)
- [Give every team a share of every resource](team-shares.md)
- [Shorten the close's p99 within FIFO order and fair shares](short-queries.md)
- [Keep other teams fast during one team's flood](flood-fairness.md)
- [Keep another team's queries under a second during any overload](noisy-neighbors.md)
- [Shrink a task's threads while its team has many statements in flight](vectors-under-load.md)
- [Make a wide grant cheap in the ledger](grant-rate.md)
- [Share cores among drivers that outnumber them](driver-scheduling.md)
- [Let a team's users take turns, with priorities](fair-order.md)
- [Find the best p99 that an order can give the close](close-order.md)
- [Correct the planner's estimates by each team's recent runs](learned-cpu-times.md)
- [Forecast a ticket's start and finish](wait-forecasts.md)

## Managers and failures

- [Replicate the manager with a library, and survive stale disks](raft.md)
- [One lease per coordinator boot, an exactly-once channel, and fences in log order](leases-and-fencing.md)
- [Make a catalog commit cost what it changes](catalog.md)
- [Find what still grows with the table count](many-tables.md)
- [Take the disk and the collector out of the manager's lock](manager-lock.md)
- [Version the rules that replay the Raft log](stored-formats.md)
- [Convert the log of 0.2.0 at a committed entry](log-conversion.md)
- [Detect any loss inside an attempt, and repeat the attempt](attempt-failures.md)
- [Let long reads finish during rolling failures](splits.md)
- [Share one verdict on workers through the managers](worker-health.md)
- [Split the classes that drive a query and a transaction](query-execution-split.md)
- [Bound the pages in flight with an adaptive window](send-window.md)
- [Lose less time to a lost host](machine-loss.md)
- [Bound the work that verdicts discard](retry-collapse.md)
- [Find a slow machine by a test, not by its queries](slow-machines.md)
- [Find a host whose link has a low rate](slow-links.md)
- [Discard no attempt for a worker that is only busy](false-verdicts.md)
- [Replace BBR between nodes, and probe connections to a restarted worker](congestion-control.md)
- [Choose replicas shortly before admission](replica-choice.md)
- [Place replicas in three racks, and pace their repair](racks.md)
- [Upgrade a running cluster, with a way back](cluster-versions.md)
- [Replace certificates without a restart](certificates.md)
- [Change the managers while they run](manager-changes.md)

## Storage, transactions and loading

- [Store one integer per row, and verify every read](segment-format.md)
- [Replicate a write by letting replicas pull the finished file](segment-replication.md)
- [Store small segments in a shared log](segment-log.md)
- [Cluster rows by time and key, and index the key](clustering.md)
- [Bring scans near the memory rate of one core](scan-speed.md)
- [Keep statistics current without reading deleted rows](statistics.md)
- [Make removals and retries safe without locks](transaction-safety.md)
- [Detect conflicts by row, and compact beside updates](row-conflicts.md)
- [Give a small insert few writers](small-inserts.md)
- [Keep the writers' schedule during a cold close](writes-during-close.md)
- [Large writes beside a close](large-writes-beside-a-close.md)
- [Parse CSV on bytes, and read a user's file twice](csv-reading.md)
- [Refuse a file that has two readings](loader-ambiguity.md)
- [Load CSV and Parquet faster](load-speed.md)
- [Change a table's layout online](layout-changes.md)
- [Keep history as rows, and show a past table to the planner as an ordinary one](history.md)
- [Enforce keys in the table writer, and run a batch as one write](enforced-keys.md)
- [Back up by versions, on the workers](incremental-backups.md)
- [Load and export Parquet on the workers](parquet-on-object-storage.md)

## SQL and planning

- [Parse and analyze SQL ourselves, and use Calcite only for relational algebra](sql-parser-and-analyzer.md)
- [Plan on one logical tree](one-logical-plan.md)
- [Bind views when they are created, and hide the rows that they filter](view-binding.md)
- [Keep the padding of a character(n) that meets another string](bpchar-padding.md)
- [Remove subqueries without multiplying scans](subquery-removal.md)
- [Evaluate a query once for all of its uses](shared-queries.md)
- [Run a recursive query under one grant](recursive-queries.md)
- [Choose join order, distribution and early aggregation in one search](join-planning.md)
- [Give ordinary warehouse SQL a linear plan](join-rewrites.md)
- [Transfer join keys to every scan that they can restrict](key-transfer.md)
- [Remove the plans that cost 10 to 100 times too much](join-cliffs.md)
- [Plan once per statement shape, schedule once per execution](plan-cache.md)
- [Keep the vector as small as the work](stage-scheduling.md)
- [Bind, lower, decorrelate](bound-tree.md)
- [Verify every plan in production](plan-verifier.md)
- [One definition of "can fail"](failure-risk.md)
- [Spread hot keys over several shards](hot-keys.md)
- [Send fewer bytes through exchanges](shuffled-bytes.md)
- [Compute a window with a huge partition on many tasks](parallel-windows.md)
- [Keep results on the coordinators, and continue aggregations after appends](result-cache.md)
- [Keep materialized views and SQL functions among the views](stored-queries.md)

## Operators and expressions

- [Hold all values in five vector classes, and lend batches](columnar-representation.md)
- [Let any one driver complete a task, and pack all keys the same way](engine-design.md)
- [Count the memory that grows with the plan or the row width](engine-memory.md)
- [Reduce the workers' CPU time on month-end](engine-speed.md)
- [Time every SQL feature on an unfamiliar schema, and close the worst gaps](feature-speed.md)
- [Join on sparse ids, text and validity periods](join-kernels.md)
- [One hash index for joins, and less work around it](join-hash-index.md)
- [Make hash partitions and text keys cheaper](grouping-on-text.md)
- [Look up keys by hash first, and keep states unboxed](key-tables.md)
- [Move fewer bytes through exchanges and hash partitions](page-encoding.md)
- [Give DISTINCT aggregates and percentiles a partial step](distinct-aggregates.md)
- [Keep every DISTINCT set within the CPU cache](distinct-sets.md)
- [Sort once, evaluate windows by batch, and limit ranks before sorting](sorts-and-windows.md)
- [Sort short runs by counting, and avoid sorts for windows](short-run-sort.md)
- [How far grouping, DISTINCT and windows are from the hardware's limit](operator-roofline.md)
- [Find the close's idle quarter, and remove some slow paths](engine-fourth-pass.md)
- [Take less CPU time in small tasks, and in plans that the close does not have](engine-fifth-pass.md)
- [Move and group fewer rows for aggregates](aggregate-plans.md)
- [Guess spread columns while a load is incomplete](spread-guess-during-load.md)
- [Reuse the arrays that survive a young collection](array-pool.md)
- [Keep the cost per row level when operators spill](spill-scaling.md)
- [Evaluate expressions densely, and define each function once](expression-evaluation.md)
- [Evaluate fewer rows: once per value, by range, and cheapest first](scalar-evaluation.md)
- [Compute wide and unconstrained numerics without BigDecimal](exact-decimals.md)
- [Time the expressions that finance analysts write, and fix the worst first](finance-expressions.md)
- [Speed up long CASE forms, band joins and conditional sums](wide-statements.md)
- [Search for cliffs in statements of another schema](wide-statements-second-pass.md)
- [Search a third schema for slow statements](wide-statements-third-pass.md)
- [Try to halve the workers' CPU time, and remove the slow paths of ordinary SQL](engine-second-pass.md)
- [Do less in the close's largest templates, and what stands in the way](engine-third-pass.md)
- [Prove keys unique by their hashes](unique-keys.md)
- [Join on ordered ids without a hash](ordered-join-index.md)
- [Run a busy small cluster's shuffles on one worker](consolidated-plans.md)
- [Join one group of shards at a time, which gained nothing](shard-groups.md)
- [Compress pages between hosts](page-compression.md)

## Clients

- [Serve PostgreSQL clients without slowing short queries](client-sessions.md)
- [Check a ticket's privileges when it runs](access-lifetime.md)
- [Keep a client with a cursor busy](result-streaming.md)
- [Scanning the ticket history](ticket-history-scan.md)
- [Show the cluster during month-end close without slowing it](console.md)
- [Serve HTTP with Jetty](http-server.md)
- [A durable query history](query-history.md)
- [Each team's share of the query history](query-history-limit.md)
- [The query history in backups](query-history-backup.md)
- [Roles, read-only users and sign-on](roles-and-sign-on.md)

## Processes and scale

- [Send small messages without waking threads, in one encoding for the wire and the disk](node-messages.md)
- [Cut the CPU time that month-end spends outside operators](control-path-cost.md)
- [Find the fixed cost of a task](task-cost.md)
- [Choose JVM options for a cluster that warms up once](jvm-options.md)
- [Compile the engine before the first close](warm-up.md)
- [Start hundreds of worker JVMs on one machine](worker-start-up.md)
- [Where the time goes in the full close on 400 workers](where-the-time-goes.md)
- [Lose a machine or a rack on 400 workers, beside writers](faults-on-400-workers.md)
- [Run 400 and 1,000 workers](large-clusters.md)
- [Send fewer, larger messages, and choose replicas by backlog](wide-exchanges.md)
- [Schedule by work, and count the plans that have not started](scheduling-by-work.md)
- [Predict the close on 400 and 1,000 servers](scale-out-model.md)
- [Remove the work that only a wide shuffle has](wide-shuffles.md)
- [Shorten the first close on one-core workers](cold-starts.md)
- [Compile in idle time on one-core workers](idle-time-compilation.md)
- [The first close at full size](first-close-at-full-size.md)
- [Finish compiling before the first close](first-close-compilation.md)
- [Keep reads off a restarted worker until it is warm](restarted-workers.md)

## Measurements and reviews

- [What the fixes of 0.7.0 cost](cost-of-fixes-0.7.0.md)
- [The baseline](baseline.md)
- [Measurements of release 0.2.0](benchmarks-0.2.0.md)
- [Measurements of release 0.3.0](benchmarks-0.3.0.md)
- [Figures that release 0.6.0 replaced](benchmarks-before-0.6.0.md)
- [Check the engine on a close that was not tuned](held-out-close.md)
- [Check the promises on real processes](fault-harness.md)
- [Audit of the promises](promise-audit.md)
- [Compare the storage layout and the operators with PostgreSQL](large-table-comparison.md)
- [Stricter comparisons with PostgreSQL](stricter-comparisons.md)
- [Review of the control plane](review-control.md)
- [Review of the planner and the expression module](review-sql.md)
- [Review of the engine, the physical planner and the kernels](review-engine.md)
- [Review of storage, loading and the query runtime](review-runtime.md)
- [Review storage for lost rows, and run thirty minutes of updates](storage-review.md)
- [Review of the client interfaces](review-clients.md)
- [Shorten bin/test](test-time.md)
- [What the releases up to 0.5.0 added and fixed](release-notes.md)

## Bugs

[One file per bug](bugs/README.md), with its cause, fix and test.
