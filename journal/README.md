# Design journal

One file per decision, with its options, measurements and wrong guesses. Unlike `docs/`, entries keep their history.

- [Admit whole vectors by team order, current share, one earmark and aging](admission-policy.md)
- [Detect any loss inside an attempt, and repeat the attempt](attempt-failures.md)
- [The baseline](baseline.md)
- [Serve PostgreSQL clients without slowing short queries](client-sessions.md)
- [Hold all values in five vector classes, and lend batches](columnar-representation.md)
- [Show the cluster during month-end close without slowing it](console.md)
- [Cut the CPU time that month-end spends outside operators](control-path-cost.md)
- [Parse CSV on bytes, and read a user's file twice](csv-reading.md)
- [Share cores among drivers that outnumber them](driver-scheduling.md)
- [Let any one driver complete a task, and pack all keys the same way](engine-design.md)
- [Reduce the workers' CPU time on month-end](engine-speed.md)
- [Evaluate expressions densely, and define each function once](expression-evaluation.md)
- [Check the promises on real processes](fault-harness.md)
- [Audit of the promises](promise-audit.md)
- [Choose JVM options for a cluster that warms up once](jvm-options.md)
- [Keep a client with a cursor busy](result-streaming.md)
- [Time every SQL feature on an unfamiliar schema, and close the worst gaps](feature-speed.md)
- [Keep other teams fast during one team's flood](flood-fairness.md)
- [Make a wide grant cheap in the ledger](grant-rate.md)
- [Choose join order, distribution and early aggregation in one search](join-planning.md)
- [Run 400 and 1,000 workers](large-clusters.md)
- [One lease per coordinator boot, an exactly-once channel, and fences in log order](leases-and-fencing.md)
- [Load CSV and Parquet faster](load-speed.md)
- [Send small messages without waking threads, in one encoding for the wire and the disk](node-messages.md)
- [Plan once per statement shape, schedule once per execution](plan-cache.md)
- [Replicate the manager with a library, and survive stale disks](raft.md)
- [Run a recursive query under one grant](recursive-queries.md)
- [Review of the planner and the expression module](review-sql.md)
- [Review of the engine, the physical planner and the kernels](review-engine.md)
- [Review of the control plane](review-control.md)
- [Store one integer per row, and verify every read](segment-format.md)
- [Replicate a write by letting replicas pull the finished file](segment-replication.md)
- [Keep the cost per row level when operators spill](spill-scaling.md)
- [Parse and analyze SQL ourselves, and use Calcite only for relational algebra](sql-parser-and-analyzer.md)
- [Keep the vector as small as the work](stage-scheduling.md)
- [Version the rules that replay the Raft log](stored-formats.md)
- [Remove subqueries without multiplying scans](subquery-removal.md)
- [Review of the client interfaces](review-clients.md)
- [Review of storage, loading and the query runtime](review-runtime.md)
- [Scanning the ticket history](ticket-history-scan.md)
- [Shrink a task's threads while its team has many statements in flight](vectors-under-load.md)
- [Start hundreds of worker JVMs on one machine](worker-start-up.md)
