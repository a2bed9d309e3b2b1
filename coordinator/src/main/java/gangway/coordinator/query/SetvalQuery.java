package gangway.coordinator.query;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.coordinator.state.SessionState;
import gangway.sql.syntax.SqlEditor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs {@code SELECT setval(...)} whose arguments read stored tables. The workers compute them, and the coordinator makes the call. */
record SetvalQuery(SessionState session, QueryRunner queries) {
    /** Returns null for any other query. */
    StatementResult.@Nullable Rows tryRunQuery(QueryInvocation invocation) {
        AnalyzedQuery query = invocation.query();
        if (!query.prepared().callsCatalogFunction()) {
            return null;
        }
        SqlEditor editor = new SqlEditor(query.sql());
        if (!editor.trySelectArguments("setval", List.of("int8", "bool"))) {
            return null;
        }
        // The request id belongs to the call, so the read gets no earlier result.
        session.getRequestIds().attachPendingId();
        List<List<@Nullable Object>> values = new ArrayList<>();
        try (StatementResult.Rows rows = queries.runQuery(
                queries.analyzeQuery(editor.buildText(), query.prepared().getParameterTypes()),
                invocation.parameters())) {
            List<DataType> types = Lists.transform(rows.columns(), ResultColumn::type);
            List<List<@Nullable Object>> calls = new ArrayList<>();
            rows.stream()
                    .readRows(
                            2,
                            (batch, rowIndex) -> calls.add(batch.toRows(types).get(rowIndex)));
            if (calls.size() > 1) {
                throw SqlException.createUnsupported("setval for several rows of a stored table");
            }
            for (List<@Nullable Object> arguments : calls) {
                values.add(Collections.singletonList(
                        arguments.stream().anyMatch(Objects::isNull)
                                ? null
                                : invocation.context().callServerFunction("setval", arguments)));
            }
        }
        return new StatementResult.Rows(
                "SELECT", query.getColumns(), new BatchRowStream(Batch.fromRows(List.of(DataType.BIGINT), values)));
    }
}
