package gangway.coordinator.query;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Privilege;
import gangway.coordinator.external.ObjectExport;
import gangway.coordinator.external.ObjectImport;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.formats.ClientEncoding;
import gangway.formats.CopyColumn;
import gangway.formats.CopyOptions;
import gangway.formats.CopyWriter;
import gangway.formats.file.ParquetOptions;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.DataStatement;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SqlText;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code COPY} from and to the client or object storage. */
public final class CopyStatements {
    private final SessionState session;
    private final QueryRunner queries;

    public CopyStatements(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
    }

    public StatementResult startCopyFrom(String sql, DataStatement.CopyFrom statement) {
        TableDefinition table = requireTarget(statement.table());
        CatalogView view = session.getCatalogView();
        CopyOptions options = parseOptions(statement.options(), true);
        if (options.isStored()) {
            view.getAccess().requireAdministrator("use the COPY format \"stored\"");
        }
        List<ColumnDefinition> columns = selectColumns(table, statement.columnNames());
        CopyBuffer buffer = new CopyBuffer(sql, table, queries.getTickets(), session);
        return new StatementResult.CopyIn(
                columns.size(),
                options.isBinary(),
                new CopyInput(
                        table, columns, options, queries.createContext(view, table), buffer, session::sendNotice));
    }

    private TableDefinition requireTarget(ObjectName name) {
        session.getTransaction().requireWritable("COPY FROM");
        session.synchronizeCatalog();
        CatalogView view = session.getCatalogView();
        TableDefinition table = view.requireWritableTable(name);
        session.getRecorder().noteWrittenRelation(table.name());
        view.getAccess().requirePrivilege(table, Privilege.INSERT);
        session.getTransaction().recordUse(List.of(table));
        return table;
    }

    public StatementResult copyFromObjects(String sql, DataStatement.CopyFromObjects statement) {
        TableDefinition table = requireTarget(statement.table());
        Map<String, List<String>> options = indexOptions(statement.options());
        boolean hasColumnList = !statement.columnNames().isEmpty();
        var _ = ParquetOptions.parse(options, /* isInput= */ true, hasColumnList);
        return new StatementResult.Command("COPY "
                + new ObjectImport(session, new ExternalTickets(session, queries), statement.url())
                        .loadRows(sql, table, selectColumns(table, statement.columnNames()), hasColumnList, options));
    }

    public StatementResult copyToObjects(
            String sql, AnalyzedQuery query, List<@Nullable Object> parameters, DataStatement.CopyToObjects statement) {
        ParquetOptions options = ParquetOptions.parse(
                indexOptions(statement.options()), /* isInput= */ false, /* hasColumnList= */ false);
        session.synchronizeCatalog();
        return new StatementResult.Command("COPY "
                + new ObjectExport(session, new ExternalTickets(session, queries), statement.url())
                        .exportRows(sql, query, parameters, options.codec()));
    }

    public static boolean isBinary(DataStatement.CopyFrom statement) {
        return CopyOptions.parse(indexOptions(statement.options()), true).isBinary();
    }

    public StatementResult startCopyTo(
            AnalyzedQuery query, List<@Nullable Object> parameters, List<Option> optionList) {
        CopyOptions options = parseOptions(optionList, false);
        StatementResult.Rows rows = queries.runQuery(query, parameters);
        try {
            List<CopyColumn> columns = rows.columns().stream()
                    .map(column -> new CopyColumn(column.name(), column.type(), true))
                    .toList();
            CopyWriter formatter = new CopyWriter(columns, options, session.getValues(List.of()));
            return new StatementResult.CopyOut(columns.size(), options.isBinary(), formatter, rows.stream());
        } catch (RuntimeException exception) {
            rows.close();
            throw exception;
        }
    }

    private CopyOptions parseOptions(List<Option> options, boolean isInput) {
        Map<String, List<String>> values = indexOptions(options);
        String name = session.getSettings().getValue(Setting.CLIENT_ENCODING);
        if (!ClientEncoding.parseName(name).isUtf8()) {
            values.putIfAbsent("encoding", List.of(name));
        }
        return CopyOptions.parse(values, isInput);
    }

    private static Map<String, List<String>> indexOptions(List<Option> options) {
        Map<String, List<String>> valuesByName = new LinkedHashMap<>();
        for (Option option : options) {
            if (valuesByName.put(option.name(), option.values()) != null) {
                throw SqlText.createError(SqlState.SYNTAX_ERROR, "conflicting or redundant options", option.position());
            }
        }

        return valuesByName;
    }

    private static List<ColumnDefinition> selectColumns(TableDefinition table, List<String> columnNames) {
        Set<ColumnDefinition> columns = new LinkedHashSet<>();
        for (String name : columnNames) {
            if (!columns.add(table.columns().get(CatalogView.requireColumnIndex(table, name)))) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(name));
            }
        }
        return columnNames.isEmpty() ? table.columns() : List.copyOf(columns);
    }
}
