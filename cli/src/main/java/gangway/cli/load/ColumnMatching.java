package gangway.cli.load;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.formats.CopyColumn;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Relates the columns of files to those of a table. */
final class ColumnMatching {
    static final int NUMERIC_PRECISION = 38;

    private ColumnMatching() {}

    /** Returns the columns of a new table that can hold all of {@code files}. */
    static List<CopyColumn> mergeColumns(List<SourceFile> files) {
        Map<String, DataType> typesByName = new LinkedHashMap<>();
        for (SourceFile file : files) {
            file.getColumns()
                    .forEach(column -> typesByName.merge(column.name(), column.type(), ColumnMatching::mergeTypes));
        }
        typesByName.replaceAll((_, type) -> type.equals(DataType.UNKNOWN) ? DataType.TEXT : type);
        return typesByName.entrySet().stream()
                .map(entry -> new CopyColumn(entry.getKey(), entry.getValue(), true))
                .toList();
    }

    /** Returns the table's column for each column of {@code file}. */
    static List<CopyColumn> findTargets(SourceFile file, List<CopyColumn> tableColumns) throws LoadException {
        if (!file.hasColumnNames()) {
            if (file.getColumns().size() != tableColumns.size()) {
                throw new LoadException("%s has %s columns, but the table has %s"
                        .formatted(file.getPath(), file.getColumns().size(), tableColumns.size()));
            }
            return tableColumns;
        }
        List<CopyColumn> targets = new ArrayList<>();
        for (CopyColumn column : file.getColumns()) {
            List<CopyColumn> matches = tableColumns.stream()
                    .filter(candidate ->
                            SourceFile.normalizeName(candidate.name()).equals(column.name()))
                    .toList();
            if (matches.size() != 1) {
                throw new LoadException("%s: column \"%s\" matches %s of the table's columns %s"
                        .formatted(
                                file.getPath(),
                                column.name(),
                                matches.isEmpty() ? "none" : "several",
                                Lists.transform(tableColumns, CopyColumn::name)));
            }
            if (targets.contains(matches.getFirst())) {
                throw new LoadException("%s has two columns named \"%s\"".formatted(file.getPath(), column.name()));
            }
            targets.add(matches.getFirst());
        }
        tableColumns.stream()
                .filter(column -> !targets.contains(column))
                .forEach(column -> System.err.printf(
                        "%s has no column \"%s\"; its rows get the default value%n", file.getPath(), column.name()));
        return targets;
    }

    private static DataType mergeTypes(DataType left, DataType right) {
        if (left.equals(DataType.UNKNOWN) || right.equals(DataType.UNKNOWN)) {
            return left.equals(DataType.UNKNOWN) ? right : left;
        }
        if (!TypeCoercion.canCoerce(left, right, CoercionContext.IMPLICIT)
                && !TypeCoercion.canCoerce(right, left, CoercionContext.IMPLICIT)) {
            return DataType.TEXT;
        }
        DataType common = TypeCoercion.getCommonType("load", List.of(left, right));
        return common.hasFixedScale() && common.precision() == DataType.UNSPECIFIED
                ? DataType.ofNumeric(NUMERIC_PRECISION, common.scale())
                : common;
    }
}
