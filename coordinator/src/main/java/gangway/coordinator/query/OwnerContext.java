package gangway.coordinator.query;

import gangway.coordinator.pgcatalog.CatalogFunctions;
import gangway.coordinator.pgcatalog.FunctionArguments;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.expression.EvaluationContext;
import gangway.expression.SessionValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a stored query can reach while it runs for its owner: the owner's view of the catalog, and nothing of the session that
 * started it. That session only pays for the work, and can cancel it.
 */
final class OwnerContext implements EvaluationContext {
    private final EvaluationContext statement;
    private final CatalogView ownerView;
    private final SequenceFunctions sequences;
    private final CatalogFunctions catalogFunctions;
    private final SessionValues values;

    /** {@code statement} is the session's context for {@code ownerView}. */
    OwnerContext(SessionState session, EvaluationContext statement, CatalogView ownerView) {
        this.statement = statement;
        this.ownerView = ownerView;
        sequences = new SequenceFunctions(session, ownerView, null, /* isSingleRow= */ false);
        catalogFunctions = new CatalogFunctions(ownerView);
        SessionValues sessionValues = statement.getSession();
        String owner = ownerView.getAccess().identity().team();
        values = new SessionValues(
                sessionValues.timeZone(),
                sessionValues.transactionTimeMicros(),
                sessionValues.statementTimeMicros(),
                owner,
                owner,
                ownerView.getExplicitSearchPath(),
                /* backendPid= */ 0,
                sessionValues.textStyle());
    }

    @Override
    public SessionValues getSession() {
        return values;
    }

    @Override
    public String getTeam() {
        return values.currentUser();
    }

    @Override
    public void checkpoint() {
        statement.checkpoint();
    }

    @Override
    public void runWait(Runnable wait) {
        statement.runWait(wait);
    }

    @Override
    public void reserveMemory(long byteCount) {
        statement.reserveMemory(byteCount);
    }

    @Override
    public void sleep(long durationNanos) {
        statement.sleep(durationNanos);
    }

    /** {@link CatalogFunctions} refuses each function that reads or changes a session. */
    @Override
    public @Nullable Object callServerFunction(String name, List<@Nullable Object> argumentValues) {
        FunctionArguments arguments = new FunctionArguments(argumentValues);
        return switch (name) {
            case "current_setting" ->
                arguments.getCount() > 1 && arguments.getBoolean(1)
                        ? ownerView.findSetting(arguments.getString(0))
                        : ownerView.requireSetting(arguments.getString(0));
            case "nextval" -> sequences.callFunction(name, arguments);
            default -> catalogFunctions.callFunction(name, arguments);
        };
    }
}
