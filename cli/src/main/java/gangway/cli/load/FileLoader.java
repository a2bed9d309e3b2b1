package gangway.cli.load;

import gangway.columnar.DataType;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.text.SqlQuoting;
import gangway.formats.CopyColumn;
import gangway.formats.file.ColumnMatching;
import gangway.formats.file.LoadContext;
import gangway.formats.file.LoadException;
import gangway.formats.file.PartitionedFile;
import gangway.formats.file.SourceFile;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Creates a missing table and copies files into it, all in one transaction. */
final class FileLoader {
    private static final int MICROSECOND_DIGITS = 6;
    private static final Pattern TABLE_NAME =
            Pattern.compile("(#\\.)?#".replace("#", "([\\pL_][\\pL\\d_$]*|\"([^\"]|\"\")+\")"));

    private final Connection connection;
    private final String tableName;

    FileLoader(Connection connection, String tableName) throws LoadException {
        if (!TABLE_NAME.matcher(tableName).matches()) {
            throw new LoadException("--table %s is not a SQL name; put a name with other characters in double quotes"
                    .formatted(tableName));
        }
        this.connection = connection;
        this.tableName = tableName;
    }

    /** Returns the row count. The caller commits or, after an exception, closes the connection. */
    long loadFiles(LoadContext context) throws IOException, SQLException {
        context.options.requireUnambiguousTimeZone();
        setTimeZone(context.options.timeZone());
        Optional<List<CopyColumn>> existingColumns = findTableColumns();
        Predicate<String> isInTable = name -> existingColumns.isEmpty()
                || !ColumnMatching.findMatches(name, existingColumns.get()).isEmpty();
        List<SourceFile> files = new ArrayList<>();
        for (SourceFile file : context.getFiles()) {
            files.add(PartitionedFile.addPartitions(file, existingColumns.orElse(List.of()), isInTable, context));
        }
        connection.setAutoCommit(false);
        List<CopyColumn> columns = existingColumns.isPresent() ? existingColumns.get() : createTable(files);
        List<FileGroup> groups = new ArrayList<>();
        for (SourceFile file : files) {
            List<CopyColumn> targets = ColumnMatching.findTargets(file, columns);
            columns.stream()
                    .filter(column -> !targets.contains(column))
                    .forEach(column -> System.err.printf(
                            "%s has no column \"%s\"; its rows get the default value%n",
                            file.getName(), column.name()));
            if (groups.isEmpty() || !groups.getLast().tryAddFile(file, targets)) {
                groups.add(new FileGroup(file, targets));
            }
        }
        long rowCount = 0;
        for (FileGroup group : groups) {
            rowCount += group.copyFiles(connection, tableName);
        }
        return rowCount;
    }

    /** Sets the zone of the values that the server converts. The driver has set it to that of this machine. */
    private void setTimeZone(String timeZone) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TimeZone = " + statement.enquoteLiteral(timeZone));
        }
    }

    private Optional<List<CopyColumn>> findTableColumns() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT * FROM " + tableName + " LIMIT 0")) {
            ResultSetMetaData metadata = result.getMetaData();
            List<CopyColumn> columns = new ArrayList<>();
            for (int number = 1; number <= metadata.getColumnCount(); number++) {
                columns.add(new CopyColumn(
                        metadata.getColumnLabel(number),
                        getColumnType(metadata, number),
                        metadata.isNullable(number) != ResultSetMetaData.columnNoNulls));
            }
            return Optional.of(columns);
        } catch (SQLException exception) {
            if (SqlState.UNDEFINED_TABLE.getCode().equals(exception.getSQLState())) {
                return Optional.empty();
            }
            throw exception;
        }
    }

    private static DataType getColumnType(ResultSetMetaData metadata, int number) throws SQLException {
        // The driver reports the type of a serial or identity column by the name of that shorthand.
        String typeName = switch (metadata.getColumnTypeName(number)) {
            case "smallserial" -> "int2";
            case "serial" -> "int4";
            case "bigserial" -> "int8";
            case String name -> name;
        };
        return typeName.startsWith("_")
                ? DataType.ofArray(getScalarType(typeName.substring(1), metadata, number))
                : getScalarType(typeName, metadata, number);
    }

    private static DataType getScalarType(String typeName, ResultSetMetaData metadata, int number) throws SQLException {
        TypeKind kind = Arrays.stream(TypeKind.values())
                .filter(candidate -> candidate.getCatalogName().equals(typeName))
                .findFirst()
                .orElse(TypeKind.TEXT);
        int precision = metadata.getPrecision(number);
        if (precision <= 0 || precision == Integer.MAX_VALUE) {
            return DataType.of(kind);
        }
        return switch (kind) {
            case NUMERIC -> DataType.ofNumeric(precision, metadata.getScale(number));
            case VARCHAR, CHAR -> new DataType(kind, precision, DataType.UNSPECIFIED, null);
            case TIME, TIMESTAMP, TIMESTAMPTZ ->
                metadata.getScale(number) < MICROSECOND_DIGITS
                        ? new DataType(kind, metadata.getScale(number), DataType.UNSPECIFIED, null)
                        : DataType.of(kind);
            default -> DataType.of(kind);
        };
    }

    private List<CopyColumn> createTable(List<SourceFile> files) throws SQLException {
        List<CopyColumn> columns = ColumnMatching.mergeColumns(files);
        String sql = columns.stream()
                .map(column -> SqlQuoting.quoteIdentifier(column.name()) + " " + column.type())
                .collect(Collectors.joining(", ", "CREATE TABLE " + tableName + " (", ")"));
        System.out.println(sql);
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
        return columns;
    }
}
