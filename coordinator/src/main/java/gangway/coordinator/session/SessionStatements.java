package gangway.coordinator.session;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.ddl.DropPlanner;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.query.StatementResult.Command;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Settings;
import gangway.coordinator.state.Transaction;
import gangway.expression.EvaluationContext;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.TypeCoercion;
import gangway.sql.analysis.ExecuteArguments;
import gangway.sql.analysis.TypeNames;
import gangway.sql.syntax.SessionStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the statements about settings, transactions, cursors and prepared statements. */
final class SessionStatements {
    private static final String ALL_SETTINGS = "all";

    private final SessionState session;
    private final QueryRunner queries;
    private final TransactionControl transactionControl;
    private final PreparedStatements preparedStatements;
    private final Portals portals;

    SessionStatements(
            SessionState session,
            QueryRunner queries,
            TransactionControl transactionControl,
            PreparedStatements preparedStatements,
            Portals portals) {
        this.session = session;
        this.queries = queries;
        this.transactionControl = transactionControl;
        this.preparedStatements = preparedStatements;
        this.portals = portals;
    }

    /** Returns the columns that {@code statement} would return now, or null if it returns no rows. */
    @Nullable
    List<ResultColumn> describeResult(SessionStatement statement) {
        return switch (statement) {
            case SessionStatement.Show show -> describeShow(show.name());
            case SessionStatement.Fetch fetch
            when !fetch.isMove() -> {
                Portal cursor = portals.findPortal(fetch.cursorName());
                yield cursor == null ? null : cursor.getColumns();
            }
            case SessionStatement.Execute execute ->
                preparedStatements.getStatement(execute.name()).columns();
            default -> null;
        };
    }

    StatementResult executeStatement(
            SessionStatement statement,
            PreparedStatement prepared,
            List<@Nullable Object> parameters,
            StatementDispatcher dispatcher) {
        Transaction transaction = session.getTransaction();
        return switch (statement) {
            case SessionStatement.SetSetting set -> changeSetting(set);
            case SessionStatement.ResetAll() -> runCommand("RESET", session.getSettingEditor()::resetSettings);
            case SessionStatement.Show show -> showSetting(show.name());
            case SessionStatement.Begin begin ->
                runCommand("BEGIN", () -> transactionControl.beginBlock(begin.modes()));
            case SessionStatement.SetTransaction set -> {
                if (!set.isSessionDefault()) {
                    warnOutsideBlock("SET TRANSACTION");
                }
                yield runCommand("SET", () -> transactionControl.applyModes(set.modes(), set.isSessionDefault()));
            }
            case SessionStatement.Commit(boolean isChained) ->
                new Command(transactionControl.endBlock(true, isChained));
            case SessionStatement.Rollback(boolean isChained) ->
                new Command(transactionControl.endBlock(false, isChained));
            case SessionStatement.NoOperation(String commandTag) -> new Command(commandTag);
            case SessionStatement.DiscardSequences() ->
                runCommand("DISCARD SEQUENCES", session.getSequences()::forgetValues);
            case SessionStatement.DiscardTemporary() -> runCommand("DISCARD TEMP", this::dropTemporaryTables);
            case SessionStatement.LockForReading lock ->
                runCommand("LOCK TABLE", () -> transactionControl.lockForReading(lock));
            case SessionStatement.Savepoint(String name) -> {
                transaction.requireBlock("SAVEPOINT");
                transaction.createSavepoint(name);
                yield new Command("SAVEPOINT");
            }
            case SessionStatement.ReleaseSavepoint(String name) -> {
                transaction.requireBlock("RELEASE SAVEPOINT");
                transaction.releaseSavepoint(name);
                yield new Command("RELEASE");
            }
            case SessionStatement.RollbackToSavepoint(String name) ->
                runCommand("ROLLBACK", () -> transactionControl.rollbackToSavepoint(name));
            case SessionStatement.DeclareCursor declare -> declareCursor(declare, prepared, parameters);
            case SessionStatement.Fetch fetch -> {
                session.checkLogin();
                yield fetchRows(fetch, dispatcher);
            }
            case SessionStatement.CloseCursor close -> closeCursor(close.name());
            case SessionStatement.Prepare prepare -> {
                ParsedStatement target = new ParsedStatement(
                        prepare.target().text(), prepare.target().offset(), null);
                List<DataType> types = prepare.parameterTypes().stream()
                        .map(TypeNames::resolveType)
                        .map(TypeCoercion::removeModifiers)
                        .toList();
                preparedStatements.addStatement(
                        prepare.name(),
                        session.getMemory(),
                        _ -> dispatcher.refreshColumns(dispatcher.prepareStatement(target, types)));
                yield new Command("PREPARE");
            }
            case SessionStatement.Execute execute -> {
                PreparedStatement target = preparedStatements.getStatement(execute.name());
                List<@Nullable Object> arguments = evaluateArguments(execute, target.parameterTypes());
                session.getRecorder().replaceText(target.sentSql());
                yield dispatcher.executeStatement(target, arguments);
            }
            case SessionStatement.Deallocate deallocate -> deallocateStatement(deallocate.name());
            case SessionStatement.DiscardAll() -> runCommand("DISCARD ALL", this::discardState);
        };
    }

    private static Command runCommand(String tag, Runnable action) {
        action.run();
        return new Command(tag);
    }

    private void warnOutsideBlock(String command) {
        if (session.getTransaction().isSingleStatement()) {
            session.sendWarning(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
    }

    private Command changeSetting(SessionStatement.SetSetting statement) {
        if (statement.isLocal()) {
            warnOutsideBlock("SET LOCAL");
        }
        if (statement.values().isEmpty()) {
            return runCommand(
                    "RESET",
                    () -> session.getSettingEditor().changeSetting(statement.name(), null, statement.isLocal()));
        }
        List<String> values = Setting.findSetting(statement.name()) == Setting.SEARCH_PATH
                ? Lists.transform(statement.values(), Identifiers::quoteIfNeeded)
                : statement.values();
        session.getSettingEditor().changeSetting(statement.name(), String.join(", ", values), statement.isLocal());
        if (session.getRequestIds().hasStatements()) {
            // If this has set a committed request id, the next read must not see the earlier writes twice.
            transactionControl.detectRepeat();
        }
        return new Command("SET");
    }

    private static List<ResultColumn> describeShow(String name) {
        return name.equals(ALL_SETTINGS)
                ? List.of(ResultColumn.ofText("name"), ResultColumn.ofText("setting"))
                : List.of(ResultColumn.ofText(Settings.resolveName(name)));
    }

    private StatementResult showSetting(String name) {
        List<List<String>> rows = name.equals(ALL_SETTINGS)
                ? Stream.of(Setting.values())
                        .map(setting -> List.of(
                                setting.getSqlName(), session.getSettingEditor().requireSetting(setting.getSqlName())))
                        .toList()
                : List.of(List.of(session.getSettingEditor().requireSetting(name)));
        return StatementResult.Rows.fromText("SHOW", describeShow(name), rows);
    }

    private Command declareCursor(
            SessionStatement.DeclareCursor statement, PreparedStatement prepared, List<@Nullable Object> parameters) {

        if (!statement.isHoldable()) {
            session.getTransaction().requireSeveralStatements("DECLARE CURSOR");
        }
        portals.checkNameIsFree(statement.name());
        StatementResult.Rows rows = transactionControl.retryAsRepeat(() -> {
            session.startDataAccess();
            return queries.runQuery(prepared.requireQuery(), parameters);
        });
        portals.addPortal(
                statement.name(),
                new Portal(prepared, rows.withBinaryFormat(statement.isBinary())),
                statement.isHoldable());
        return new Command("DECLARE CURSOR");
    }

    private StatementResult fetchRows(SessionStatement.Fetch statement, StatementDispatcher dispatcher) {
        Portal cursor = portals.getPortal(statement.cursorName());
        if (cursor.getColumns() == null || cursor.getStatement().query() == null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "portal \"%s\" is not a query".formatted(statement.cursorName()));
        }
        if (statement.rowCount() == 0 && !statement.isMove()) {
            throw SqlException.createUnsupported("FETCH 0, which reads the current row again,");
        }
        StatementResult.Rows rows = (StatementResult.Rows) cursor.resumeExecution(dispatcher);
        return statement.isMove()
                ? new Command("MOVE " + rows.stream().readRows(statement.rowCount(), (_, _) -> {}))
                : new StatementResult.Rows(
                        "FETCH", rows.columns(), rows.stream().limitRows(statement.rowCount()), rows.isBinary());
    }

    private Command closeCursor(@Nullable String name) {
        if (name == null) {
            return runCommand("CLOSE CURSOR ALL", portals::closeAll);
        }
        portals.getPortal(name);
        return runCommand("CLOSE CURSOR", () -> portals.closePortal(name));
    }

    private Command deallocateStatement(@Nullable String name) {
        if (name == null) {
            return runCommand("DEALLOCATE ALL", preparedStatements::removeAll);
        }
        preparedStatements.getStatement(name);
        return runCommand("DEALLOCATE", () -> preparedStatements.removeStatement(name));
    }

    private List<@Nullable Object> evaluateArguments(SessionStatement.Execute statement, List<DataType> types) {
        if (statement.argumentTexts().size() != types.size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "prepared statement \"%s\" requires %s parameters, got %s"
                            .formatted(
                                    statement.name(),
                                    types.size(),
                                    statement.argumentTexts().size()));
        }
        EvaluationContext context = queries.createContext(session.getCatalogView());
        List<@Nullable Object> values = new ArrayList<>();
        for (int index = 0; index < types.size(); index++) {
            values.add(Evaluator.evaluateConstant(
                    ExecuteArguments.analyzeArgument(
                            index, types.get(index), statement.argumentTexts().get(index)),
                    context));
        }
        return values;
    }

    private void discardState() {
        Transaction transaction = session.getTransaction();
        transaction.requireSingleStatement("DISCARD ALL");
        portals.closeAll();
        preparedStatements.removeAll();
        session.getSequences().forgetValues();
        session.getSettingEditor().changeSetting(Setting.ROLE.getSqlName(), null, false);
        session.getSettingEditor().resetSettings();
        dropTemporaryTables();
        // The closed portals and statements can't be restored, so a later error in a pipeline must not undo the rest.
        transactionControl.commit();
    }

    private void dropTemporaryTables() {
        Transaction transaction = session.getTransaction();
        DropPlanner.planSchemaDrop(transaction.getCatalog(), session.getTemporarySchema())
                .forEach(transaction::addChange);
    }
}
