package gangway.simulator.mutation;

import gangway.simulator.policy.FairOrderCheck;
import gangway.simulator.policy.WaitBoundCheck;
import java.util.List;
import java.util.function.LongConsumer;

/** Defects that the simulator must detect, as edits of the source of the {@code control} module. */
enum PlantedBug {
    NO_FENCE,
    NO_TOMBSTONE,
    TOMBSTONES_TIME_OUT,
    CONFIRMATION_BEFORE_EXIT,
    ONE_INDEX,
    OLDER_LIST_ACCEPTED,
    RELEASE_BY_TICKET_ID,
    REGISTRATION_BY_NAME,
    NO_REGISTRATION_CHECK,
    CHECK_AGAINST_CURRENT_LIMIT,
    CHECK_AGAINST_OWN_LIMIT,
    TEAM_LIMIT_OFF_BY_ONE,
    LAST_IN_FIRST_OUT,
    FENCES_MISSING_FROM_SNAPSHOT,
    ELECTION_RESTARTS_LEASES,
    NO_EARMARK,
    UNRESTRICTED_BACKFILL,
    NO_FLOOR,
    FLOOR_BY_YOUNGEST_HEAD,
    FAIR_WITHOUT_AGING,
    FAIR_HEAD_NOT_PINNED,
    FAIR_HEAD_MISSING_FROM_SNAPSHOT,
    FAIR_TURNS_MISSING_FROM_SNAPSHOT,
    EXPRESS_LEAVES_NO_ROOM,
    RETRY_BEHIND_FAIR_HEAD,
    LONG_TICKETS_OVERTAKE_THEIR_USER,
    PRIORITY_MISSING_FROM_SNAPSHOT,
    SPLIT_COUNTED_TWICE,
    SPLIT_DROPPED,
    CONFIRMED_GRANT_REOPENED,
    COMMIT_IN_ONE_RACK,
    PLACEMENT_IGNORES_RACKS,
    COMMIT_WITHOUT_INTENT,
    COMMIT_WITHOUT_LEASE,
    STALE_CATALOG_AFTER_EXPIRY,
    UNCOMMITTED_FILES_DELETED,
    PINNED_FILES_DELETED,
    SWAP_IGNORES_LATER_FILES,
    OLD_LAYOUT_WRITTEN_AFTER_SWAP,
    SWAP_IGNORES_DURABILITY,
    COPY_SKIPS_DELETIONS,
    COPY_READS_COMPACTED_FILES_TWICE;

    private static final String LAYOUT_EDITOR = "catalog/LayoutEditor";
    private static final String LEDGER = "worker/WorkerLedger";
    private static final String FAIR_QUEUE = "admission/FairQueue";

    /** Replaces the only occurrence of {@code original} in the class at {@code path}. */
    record Edit(String path, String original, String replacement) {}

    List<Edit> listEdits() {
        return switch (this) {
            case NO_FENCE -> createEdit(LEDGER, "grant.fence() > startIndex", "false");
            case NO_TOMBSTONE -> createEdit(LEDGER, "tombstones.add(grantIndex);", "");
            case TOMBSTONES_TIME_OUT ->
                createEdit(
                        LEDGER,
                        "SilentCoordinators(long nowMillis) {",
                        "SilentCoordinators(long nowMillis) { if (nowMillis / 1000 % 10 == 0) tombstones.clear();");
            case CONFIRMATION_BEFORE_EXIT ->
                createEdit(LEDGER, "stopGrant(held, error);", "stopGrant(held, error); confirmGrant(grantIndex);");
            case ONE_INDEX ->
                createEdit(LEDGER, "grant.fence() > startIndex", "grant.fence() > liveGrants.stateIndex()");
            case OLDER_LIST_ACCEPTED -> createEdit(LEDGER, "list.stateIndex() < liveGrants.stateIndex()", "false");
            case RELEASE_BY_TICKET_ID ->
                List.of(
                        new Edit(
                                "coordinator/QueryTracker",
                                "sendCommand(release)",
                                "sendCommand(new Command.ReleaseGrant(query.ticketId, release.unconfirmedWorkers(), 0, release.outcome()))"),
                        new Edit(
                                "state/TicketRegistry",
                                "findGrantHolder(release.grantIndex())",
                                "findGrantHolder(ticketsById.get(release.grantIndex()) instanceof LiveTicket named ? named.admission.getGrantIndex() : 0)"));
            case REGISTRATION_BY_NAME -> createEdit("catalog/Worker", "identity.bootId() == bootId", "true");
            case NO_REGISTRATION_CHECK -> createEdit(LEDGER, "grantIndex < registrationIndex", "false");
            // No message carries the current limit to a worker, so this mutant shares it through a static field.
            case CHECK_AGAINST_CURRENT_LIMIT ->
                List.of(
                        new Edit(
                                "manager/ManagerController",
                                "private boolean isTimerEntryDue;",
                                "private boolean isTimerEntryDue; public static ClusterStateMachine leaderState;"),
                        new Edit(
                                "manager/ManagerController",
                                "isTimerEntryDue = false;",
                                "isTimerEntryDue = false; leaderState = context.state;"),
                        new Edit(
                                LEDGER,
                                "newestGrant.threadLimit()",
                                "gangway.control.manager.ManagerController.leaderState"
                                        + ".getCatalog().teams().get(grant.team()).settings().threadLimit()"));
            case CHECK_AGAINST_OWN_LIMIT -> createEdit(LEDGER, "newestGrant.threadLimit()", "grant.threadLimit()");
            case TEAM_LIMIT_OFF_BY_ONE ->
                createEdit("admission/TeamQueue", "Above(getThreadLimit()", "Above(getThreadLimit() + 1");
            case LAST_IN_FIRST_OUT -> createEdit("admission/TeamQueue", "firstEntry()", "lastEntry()");
            case FENCES_MISSING_FROM_SNAPSHOT ->
                createEdit("state/ClusterStateMachine", "getFence(worker.index())", "0L");
            case ELECTION_RESTARTS_LEASES ->
                createEdit(
                        "manager/CoordinatorMonitor",
                        "if (coordinator.hasLease()) {",
                        "progress.heardAtMillis = timeMillis; if (coordinator.hasLease()) {");
            case NO_EARMARK -> createEdit("admission/AdmissionScheduler", "setEarmark(head);", "");
            case UNRESTRICTED_BACKFILL ->
                createEdit("admission/Backfill", "head.requireVector().getThreads(workerIndex)", "0");
            case NO_FLOOR -> createEdit("admission/AdmissionScheduler", "head.canUseFloor()", "false");
            case FLOOR_BY_YOUNGEST_HEAD -> createEdit("admission/FloorLedger", "AGE_ORDER", "AGE_ORDER.reversed()");
            case FAIR_WITHOUT_AGING -> createEdit(FAIR_QUEUE, "bypassCount >= MAX_BYPASS_COUNT", "false");
            case FAIR_HEAD_NOT_PINNED -> createEdit(FAIR_QUEUE, "pinnedHead = head;", "");
            case FAIR_HEAD_MISSING_FROM_SNAPSHOT -> createEdit(FAIR_QUEUE, "snapshot.pinnedSequence()", "0L");
            case FAIR_TURNS_MISSING_FROM_SNAPSHOT ->
                createEdit(FAIR_QUEUE, "snapshot.queues()", "List.<QueueName>of()");
            case EXPRESS_LEAVES_NO_ROOM ->
                createEdit("admission/ExpressAdmission", "Backfill.leavesRoom(request, head)", "true");
            case RETRY_BEHIND_FAIR_HEAD ->
                createEdit(FAIR_QUEUE, "!getQueue(pinnedHead).requests.first().equals(pinnedHead)", "false");
            case LONG_TICKETS_OVERTAKE_THEIR_USER -> createEdit(FAIR_QUEUE, " || request.isLong", "");
            case PRIORITY_MISSING_FROM_SNAPSHOT ->
                createEdit(
                        "admission/AdmissionRequest",
                        "requireNonNullElse(priority, Priority.NORMAL)",
                        "Priority.NORMAL");
            case SPLIT_COUNTED_TWICE -> createEdit("query/AttemptTracker", "reportedSplitIndex == splitIndex", "true");
            case SPLIT_DROPPED ->
                createEdit(
                        "query/SplitProgress",
                        "hasAttemptProgressed = false;",
                        "if (findNextSplit() instanceof Split lost) finishedBucketCount = lost.endBucket();");
            case CONFIRMED_GRANT_REOPENED ->
                createEdit(
                        LEDGER,
                        "Entry entry = new Entry(",
                        "if (splitIndex > 0) tombstones.remove(grantIndex); Entry entry = new Entry(");
            case COMMIT_IN_ONE_RACK ->
                createEdit("catalog/DurabilityRule", "countNamedRacks(all, MIN_DURABLE_COUNT)", "0");
            case PLACEMENT_IGNORES_RACKS ->
                List.of(
                        new Edit(
                                "catalog/ReplicaRing",
                                "interleaveDomains(rackOrder, FailureDomains::getRack)",
                                "rackOrder"),
                        new Edit("catalog/FailureDomains", "isNewRack = countsRack", "isNewRack = false"),
                        new Edit("catalog/FailureDomains", "countRacks(replicas, Integer.MAX_VALUE) + ", ""));
            case COMMIT_WITHOUT_INTENT ->
                createEdit("state/CommitProcessor", "tickets.writes::canCommitWrite", "_ -> true");
            case COMMIT_WITHOUT_LEASE -> createEdit("state/CoordinatorRecord", "requiresLease && !hasLease()", "false");
            case STALE_CATALOG_AFTER_EXPIRY -> createEdit("coordinator/RequestTracker", "isLeaseExpired = true;", "");
            case UNCOMMITTED_FILES_DELETED ->
                createEdit("worker/FileCollector", "openWriteIds.contains(file.writeId())", "false");
            case PINNED_FILES_DELETED -> createEdit("worker/FileCollector", "!isPinned", "true");
            case SWAP_IGNORES_LATER_FILES -> createEdit(LAYOUT_EDITOR, "if (hasLaterFile)", "if (false)");
            case OLD_LAYOUT_WRITTEN_AFTER_SWAP ->
                createEdit(
                        "catalog/WriteValidator",
                        "checkSchemaVersion(table, write.schemaVersion());",
                        "if (write.shards().stream().anyMatch(file -> file.shard() >= table.definition().getShardCount())) checkSchemaVersion(table, -1);");
            case SWAP_IGNORES_DURABILITY ->
                createEdit(LAYOUT_EDITOR, "new StorageEditor(draft).acceptFiles(table, write)", "write.shards()");
            case COPY_SKIPS_DELETIONS -> createEdit("layout/TableCopy", "segment.deletedRowCount() > 0", "false");
            case COPY_READS_COMPACTED_FILES_TWICE ->
                List.of(
                        new Edit("catalog/CompactionPolicy", "write.commitVersion() > frozenVersion", "true"),
                        new Edit("layout/TableCopy", "earlierFileCount != copiedFileCount", "false"),
                        new Edit(LAYOUT_EDITOR, "fileCount != swap.copiedFileCount()", "false"));
        };
    }

    /** Returns the check that must detect the bug. One that only lengthens waits shows under sustained load, and not under faults. */
    Class<? extends LongConsumer> getCheckClass() {
        return switch (this) {
            case NO_EARMARK, UNRESTRICTED_BACKFILL, NO_FLOOR, FLOOR_BY_YOUNGEST_HEAD -> WaitBoundCheck.class;
            case FAIR_WITHOUT_AGING,
                    FAIR_HEAD_NOT_PINNED,
                    FAIR_HEAD_MISSING_FROM_SNAPSHOT,
                    FAIR_TURNS_MISSING_FROM_SNAPSHOT,
                    EXPRESS_LEAVES_NO_ROOM,
                    RETRY_BEHIND_FAIR_HEAD -> FairOrderCheck.class;
            case SWAP_IGNORES_LATER_FILES,
                    OLD_LAYOUT_WRITTEN_AFTER_SWAP,
                    SWAP_IGNORES_DURABILITY,
                    COPY_SKIPS_DELETIONS,
                    COPY_READS_COMPACTED_FILES_TWICE -> PlantedBugTest.LayoutCheck.class;
            // From cluster version 2, the refusal of late commands hides most of their effects.
            case RELEASE_BY_TICKET_ID, STALE_CATALOG_AFTER_EXPIRY -> PlantedBugTest.UpgradeCheck.class;
            default -> PlantedBugTest.FaultCheck.class;
        };
    }

    private static List<Edit> createEdit(String path, String original, String replacement) {
        return List.of(new Edit(path, original, replacement));
    }
}
