package gangway.expression.library;

import com.google.common.collect.ImmutableList;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Volatility;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.RowFunction;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldExtraction;
import gangway.expression.value.TimeZones;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Functions of the session, the clock and the server. */
final class SessionFunctions {
    /** Stable functions that {@link gangway.expression.EvaluationContext#callServerFunction} evaluates. */
    private static final ImmutableList<String> CATALOG_FUNCTIONS = ImmutableList.of(
            "current_setting(text,bool?) text", "pg_get_userbyid(oid) name", "pg_table_is_visible(oid) bool");

    /** Functions with side effects that {@link gangway.expression.EvaluationContext#callServerFunction} evaluates. */
    private static final ImmutableList<String> COMMAND_FUNCTIONS = ImmutableList.of(
            "set_config(text,text,bool) text", "pg_cancel_backend(int4) bool", "pg_terminate_backend(int4,int8?) bool");

    private SessionFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineClockFunctions(library);
        defineIdentityFunctions(library);
        CATALOG_FUNCTIONS.forEach(declaration -> defineServerFunction(library, declaration, Volatility.STABLE));
        COMMAND_FUNCTIONS.forEach(declaration -> defineServerFunction(library, declaration, Volatility.VOLATILE));
        library.define("pg_sleep(float8) void", row -> sleepSeconds(row, row.getDouble(0)))
                .setVolatility(Volatility.VOLATILE);
        library.define(
                        "pg_sleep_for(interval) void",
                        row -> sleepSeconds(
                                row,
                                FieldExtraction.extractFromInterval(DateTimeField.EPOCH, row.getInterval(0))
                                        .doubleValue()))
                .setVolatility(Volatility.VOLATILE);
        library.define("pg_typeof(any) text", row -> {
                    DataType elementType = row.getType(0).elementType();
                    return elementType == null
                            ? row.getType(0).kind().getSqlName()
                            : elementType.kind().getSqlName() + "[]";
                })
                .acceptNulls();
    }

    static long getLocalTimestamp(Row row) {
        return TimeZones.convertToLocal(row.getSession().transactionTimeMicros(), row.getZone());
    }

    private static void defineClockFunctions(FunctionLibrary library) {
        defineStable(library, "now() timestamptz", row -> row.getSession().transactionTimeMicros());
        library.defineAlias("transaction_timestamp", "now");
        defineStable(
                library,
                "statement_timestamp() timestamptz",
                row -> row.getSession().statementTimeMicros());
        defineStable(
                library,
                "current_timestamp(int4?) timestamptz",
                row -> roundFraction(row, row.getSession().transactionTimeMicros()));
        defineStable(library, "localtimestamp(int4?) timestamp", row -> roundFraction(row, getLocalTimestamp(row)));
        defineStable(
                library,
                "localtime(int4?) time",
                row -> DateTimes.getTimeOfDay(roundFraction(row, getLocalTimestamp(row))));
        defineStable(library, "current_date() date", row -> DateTimes.getDate(getLocalTimestamp(row)));
        library.define("clock_timestamp() timestamptz", _ -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
                .setVolatility(Volatility.VOLATILE);
    }

    private static void defineIdentityFunctions(FunctionLibrary library) {
        defineStable(library, "current_user() name", row -> row.getSession().currentUser());
        library.defineAlias("current_role", "current_user");
        library.defineAlias("user", "current_user");
        defineStable(library, "session_user() name", row -> row.getSession().sessionUser());
        library.define("current_database() name", _ -> "gangway");
        library.defineAlias("current_catalog", "current_database");
        defineStable(
                library,
                "current_schema() name",
                row -> row.getSession().searchPath().stream().findFirst().orElse(null));
        defineStable(library, "current_schemas(bool) name[]", row -> {
            List<String> schemas = new ArrayList<>(row.getSession().searchPath());
            if (row.getBoolean(0) && !schemas.contains("pg_catalog")) {
                schemas.addFirst("pg_catalog");
            }
            return schemas;
        });
        defineStable(
                library, "pg_backend_pid() int4", row -> (long) row.getSession().backendPid());
        library.define("version() text", _ -> "PostgreSQL 18.0 (Gangway)");
    }

    private static void defineStable(FunctionLibrary library, String declaration, RowFunction function) {
        library.define(declaration, function).setVolatility(Volatility.STABLE);
    }

    private static void defineServerFunction(FunctionLibrary library, String declaration, Volatility volatility) {
        String name = FunctionSignature.parseDeclaration(declaration).name();
        library.define(declaration, row -> row.getContext().callServerFunction(name, row.getValues()))
                .setVolatility(volatility);
    }

    private static long roundFraction(Row row, long timestamp) {
        return DateTimes.applyPrecision(
                timestamp, new DataType(TypeKind.TIMESTAMP, Math.max(row.getInt(0, 6), 0), DataType.UNSPECIFIED, null));
    }

    private static String sleepSeconds(Row row, double seconds) {
        if (seconds > 0) {
            row.getContext().sleep((long) (seconds * 1e9));
        }
        return "";
    }
}
