package gangway.coordinator.query;

import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.activity.SessionRequest;
import gangway.coordinator.backup.BackupFunctions;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.pgcatalog.CatalogFunctions;
import gangway.coordinator.pgcatalog.FunctionArguments;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.expression.EvaluationContext;
import gangway.expression.SessionValues;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the expressions of one statement can reach while the coordinator evaluates them. */
final class StatementContext implements EvaluationContext {
    private final SessionState session;
    private final SessionDirectory directory;
    private final CatalogView view;
    private final SessionValues values;
    private final SequenceFunctions sequenceFunctions;
    private @Nullable CatalogFunctions catalogFunctions;

    StatementContext(
            SessionState session, SessionDirectory directory, CatalogView view, SequenceFunctions sequenceFunctions) {
        this.sequenceFunctions = sequenceFunctions;
        this.session = session;
        this.directory = directory;
        this.view = view;
        values = session.getValues(view.getExplicitSearchPath());
    }

    @Override
    public SessionValues getSession() {
        return values;
    }

    @Override
    public String getTeam() {
        return view.getAccess().identity().team();
    }

    @Override
    public void checkpoint() {
        session.getCancellation().throwIfCanceled();
        TeamCarriers.yieldIfDue();
    }

    @Override
    public void runWait(Runnable wait) {
        TeamCarriers.runBlocking(wait::run);
    }

    @Override
    public void reserveMemory(long byteCount) {
        session.reserveForStatement(byteCount);
    }

    @Override
    public void sleep(long durationNanos) {
        CompletableFuture<Boolean> timer =
                new CompletableFuture<Boolean>().completeOnTimeout(true, durationNanos, TimeUnit.NANOSECONDS);
        try {
            session.getCancellation().awaitFuture(timer);
        } finally {
            timer.cancel(false);
        }
    }

    @Override
    public @Nullable Object callServerFunction(String name, List<@Nullable Object> argumentValues) {
        FunctionArguments arguments = new FunctionArguments(argumentValues);
        return switch (name) {
            case "current_setting" ->
                arguments.getCount() > 1 && arguments.getBoolean(1)
                        ? session.getSettingEditor().findSetting(arguments.getString(0))
                        : session.getSettingEditor().requireSetting(arguments.getString(0));
            case "set_config" -> {
                session.getSettingEditor()
                        .changeSetting(arguments.getString(0), arguments.getString(1), arguments.getBoolean(2));
                yield session.getSettingEditor().requireSetting(arguments.getString(0));
            }
            case "pg_cancel_backend" -> signalSession(arguments.getInt(0), false);
            case "pg_terminate_backend" -> signalSession(arguments.getInt(0), true);
            case "gangway_export_manifest" -> {
                session.getRecorder().markSensitive();
                yield new BackupFunctions(session).exportManifest(arguments);
            }
            case "gangway_run_backup_request" ->
                new BackupFunctions(session).runRequest(arguments, new QueryRunner(session, directory));
            case "gangway_stage_table" -> new BackupFunctions(session).stageTable(arguments);
            case "gangway_import_table" -> new BackupFunctions(session).importTable(arguments);
            case "gangway_import_manifest" -> new BackupFunctions(session).importManifest(arguments);
            case "nextval", "currval", "setval" -> sequenceFunctions.callFunction(name, arguments);
            case "lastval" -> sequenceFunctions.getLatestValue();
            default -> {
                if (catalogFunctions == null) {
                    catalogFunctions = new CatalogFunctions(view);
                }
                yield catalogFunctions.callFunction(name, arguments);
            }
        };
    }

    @Override
    public long[] reserveSequenceValues(long tableId, int sequenceId, int count) {
        return sequenceFunctions.reserveValues(tableId, sequenceId, count);
    }

    private boolean signalSession(int processId, boolean isTermination) {
        session.getRecorder().markSensitive();
        return directory.signalSession(
                new SessionRequest.Signal(processId, view.getAccess().identity(), isTermination));
    }
}
