package gangway.expression.library;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.expression.Volatility;
import gangway.expression.kernel.Kernel;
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
import java.util.stream.IntStream;

/** Functions of the session, the clock and the server. */
final class SessionFunctions {
    /** Stable functions that {@link gangway.expression.EvaluationContext#callServerFunction} evaluates without the catalog. */
    private static final ImmutableList<String> SERVER_FUNCTIONS = ImmutableList.of(
            "current_setting(text,bool?) text",
            "pg_encoding_to_char(int4) name",
            "pg_is_in_recovery() bool",
            "pg_postmaster_start_time() timestamptz",
            "regtypein(text) oid",
            "regtypeout(oid) text",
            "to_regtype(text) oid");

    /** Stable functions that it evaluates on the catalog. */
    private static final ImmutableList<String> CATALOG_FUNCTIONS = ImmutableList.of(
            "acldefault(char,oid) text[]",
            "age(int8) int4",
            "col_description(oid,int4) text",
            "obj_description(oid,name?) text",
            "pg_collation_is_visible(oid) bool",
            "pg_database_size(name) int8",
            "pg_database_size(oid) int8",
            "pg_function_is_visible(oid) bool",
            "gangway_is_administrator() bool",
            "gangway_team_key() text",
            "gangway_user_key() text",
            "pg_get_constraintdef(oid,bool?) text",
            "pg_get_expr(text,oid,bool?) text",
            "pg_get_function_arguments(oid) text",
            "pg_get_function_identity_arguments(oid) text",
            "pg_get_function_result(oid) text",
            "pg_get_functiondef(oid) text",
            "pg_get_function_sqlbody(oid) text",
            "pg_get_indexdef(oid) text",
            "pg_get_indexdef(oid,int4,bool) text",
            "pg_get_partkeydef(oid) text",
            "pg_get_ruledef(oid,bool?) text",
            "pg_get_serial_sequence(text,text) text",
            "pg_get_statisticsobjdef_columns(oid) text",
            "pg_get_triggerdef(oid,bool?) text",
            "pg_get_userbyid(oid) name",
            "pg_get_viewdef(oid,bool?) text",
            "pg_get_viewdef(text,bool?) text",
            "pg_indexes_size(oid) int8",
            "pg_is_other_temp_schema(oid) bool",
            "pg_my_temp_schema() oid",
            "pg_partition_ancestors(oid) oid",
            "pg_relation_is_publishable(oid) bool",
            "pg_relation_size(oid) int8",
            "pg_relation_size(text) int8",
            "pg_table_is_visible(oid) bool",
            "pg_tablespace_location(oid) text",
            "pg_type_is_visible(oid) bool",
            "regclassin(text) oid",
            "regclassout(oid) text",
            "regnamespacein(text) oid",
            "regnamespaceout(oid) text",
            "regprocin(text) oid",
            "regprocout(oid) text",
            "regrolein(text) oid",
            "regroleout(oid) text",
            "shobj_description(oid,name) text",
            "to_regclass(text) oid",
            "to_regnamespace(text) oid",
            "to_regrole(text) oid",
            "txid_current() int8");

    /** Each takes an optional role, and then an object's name or identifier. */
    private static final ImmutableList<String> PRIVILEGE_FUNCTIONS = ImmutableList.of(
            "has_any_column_privilege(%s,text) bool",
            "has_column_privilege(%s,text,text) bool",
            "has_column_privilege(%s,int4,text) bool",
            "has_database_privilege(%s,text) bool",
            "has_schema_privilege(%s,text) bool",
            "has_table_privilege(%s,text) bool",
            "pg_has_role(%s,text) bool");

    /** Functions with side effects that {@link gangway.expression.EvaluationContext#callServerFunction} evaluates. */
    private static final ImmutableList<String> COMMAND_FUNCTIONS = ImmutableList.of(
            "gangway_export_manifest(int4) text",
            "gangway_import_manifest(text) text",
            "gangway_import_table(text,int8,text,text) void",
            "gangway_run_backup_request(text) text",
            "gangway_stage_table(text) text",
            "currval(oid) int8",
            "currval(text) int8",
            "lastval() int8",
            "nextval(oid) int8",
            "nextval(text) int8",
            "setval(oid,int8,bool?) int8",
            "setval(text,int8,bool?) int8",
            "set_config(text,text,bool) text",
            "pg_cancel_backend(int4) bool",
            "pg_terminate_backend(int4,int8?) bool");

    private static final ImmutableList<String> SIZE_UNITS = ImmutableList.of("bytes", "kB", "MB", "GB", "TB", "PB");

    private SessionFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineClockFunctions(library);
        defineIdentityFunctions(library);
        SERVER_FUNCTIONS.forEach(declaration -> defineServerFunction(library, declaration, Volatility.STABLE));
        CATALOG_FUNCTIONS.forEach(declaration ->
                defineServerFunction(library, declaration, Volatility.STABLE).setReadsCatalog());
        for (String parameters : List.of("oid", "text", "name,oid", "name,text")) {
            PRIVILEGE_FUNCTIONS.forEach(
                    declaration -> defineServerFunction(library, declaration.formatted(parameters), Volatility.STABLE)
                            .setReadsCatalog());
        }
        defineOptionPart(library, "pg_option_names", "=.*");
        defineOptionPart(library, "pg_option_values", "^[^=]*=?");
        // Connection pools call this to reset a session, which cannot hold such a lock.
        library.define("pg_advisory_unlock_all() void", _ -> "");
        library.define("pg_size_pretty(int8) text", row -> formatSize(row.getLong(0)));
        library.defineAlias("pg_table_size", "pg_relation_size");
        library.defineAlias("pg_total_relation_size", "pg_relation_size");
        library.define(
                        "format_type(oid,int4) text",
                        row -> row.getContext().callServerFunction("format_type", row.getValues()))
                .setCallsServer()
                .setVolatility(Volatility.STABLE)
                .acceptNulls();
        COMMAND_FUNCTIONS.forEach(declaration ->
                defineServerFunction(library, declaration, Volatility.VOLATILE).setHasSideEffect());
        library.defineKernel("gangway_next_value(int8,int4) int8", SessionFunctions::createSequenceKernel)
                .setVolatility(Volatility.VOLATILE);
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

    /** The default of a column with a sequence. Its arguments are constants, and it reserves the values of a batch together. */
    private static Kernel createSequenceKernel(Row row) {
        return (arguments, rowCount, nulls) -> {
            int[] rowIndexes = IntStream.range(0, rowCount)
                    .filter(index -> nulls == null || !nulls[index])
                    .toArray();
            long[] values = new long[rowCount];
            if (rowIndexes.length > 0) {
                long[] reserved = row.getContext()
                        .reserveSequenceValues(
                                ((LongVector) arguments[0]).values()[rowIndexes[0]],
                                (int) ((LongVector) arguments[1]).values()[rowIndexes[0]],
                                rowIndexes.length);
                for (int index = 0; index < reserved.length; index++) {
                    values[rowIndexes[index]] = reserved[index];
                }
            }
            return new LongVector(values, nulls);
        };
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

    @CanIgnoreReturnValue
    private static FunctionDefinition defineServerFunction(
            FunctionLibrary library, String declaration, Volatility volatility) {
        String name = FunctionSignature.parseDeclaration(declaration).name();
        return library.define(declaration, row -> row.getContext().callServerFunction(name, row.getValues()))
                .setCallsServer()
                .setVolatility(volatility);
    }

    private static long roundFraction(Row row, long timestamp) {
        return DateTimes.applyPrecision(
                timestamp, new DataType(TypeKind.TIMESTAMP, Math.max(row.getInt(0, 6), 0), DataType.UNSPECIFIED, null));
    }

    /** Uses the smallest unit in which the number is below 10,240. */
    private static String formatSize(long byteCount) {
        double size = (double) byteCount;
        int unitIndex = 0;
        for (; Math.round(Math.abs(size)) >= 10 * 1024 && unitIndex < SIZE_UNITS.size() - 1; unitIndex++) {
            size /= 1024;
        }
        return Long.signum(byteCount) * Math.round(Math.abs(size)) + " " + SIZE_UNITS.get(unitIndex);
    }

    private static String sleepSeconds(Row row, double seconds) {
        if (seconds > 0) {
            row.getContext().sleep((long) (seconds * 1e9));
        }
        return "";
    }

    /** Defines one column of {@code pg_options_to_table}, which splits each {@code name=value}. */
    private static void defineOptionPart(FunctionLibrary library, String name, String removedPattern) {
        library.define(
                        name + "(text[]) text",
                        row -> row.getArray(0).stream()
                                .map(option -> String.valueOf(option).replaceFirst(removedPattern, ""))
                                .iterator())
                .markSetReturning();
    }
}
