package gangway.formats.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.expression.function.TypeCoercion;
import gangway.formats.CopyColumn;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Relates the columns of files to those of a table. */
public final class ColumnMatching {
    static final int NUMERIC_PRECISION = 38;

    private static final Pattern PUNCTUATION = Pattern.compile("[^\\pL\\pM\\pN_]");
    /** An underscore between digits is significant: q1_1 is not q11. */
    private static final Pattern WORD_SEPARATOR = Pattern.compile("(?<!\\pN)_++|_++(?!\\pN)");
    /** The other characters tell "Margin $" from "Margin %". */
    private static final Pattern NON_UNIT_CHARACTER = Pattern.compile("[^\\p{Sc}%‰#<>≤≥]");

    private static final List<UnaryOperator<String>> NAME_FORMS = List.of(
            name -> name,
            name -> name.toLowerCase(Locale.ROOT),
            name -> normalizeName(name) + getUnitSymbols(name),
            ColumnMatching::normalizeName,
            name -> removeSeparators(name) + getUnitSymbols(name),
            ColumnMatching::removeSeparators);

    private ColumnMatching() {}

    /** Returns the columns of a new table that can hold all of {@code files}. */
    public static List<CopyColumn> mergeColumns(List<SourceFile> files) {
        Map<String, CopyColumn> columnsByName = new LinkedHashMap<>();
        Map<String, OutlineEvidence> outlinesByName = new HashMap<>();
        Set<String> ambiguousNames = findAmbiguousNames(files);
        for (SourceFile file : files) {
            List<CopyColumn> columns = file.getColumns();
            List<String> names = chooseNames(columns, List.copyOf(columnsByName.values()), ambiguousNames);
            for (int index = 0; index < columns.size(); index++) {
                String name = names.get(index);
                columnsByName.merge(
                        name,
                        new CopyColumn(name, columns.get(index).type(), true),
                        (left, right) -> new CopyColumn(name, mergeTypes(left.type(), right.type()), true));
                outlinesByName
                        .computeIfAbsent(name, _ -> new OutlineEvidence())
                        .addEvidence(file.getOutlineEvidence(index));
            }
        }
        outlinesByName.forEach((name, outline) -> columnsByName.computeIfPresent(
                name,
                (_, column) -> outline.isOutline() || column.type().equals(DataType.UNKNOWN)
                        ? new CopyColumn(name, DataType.TEXT, true)
                        : column));
        return List.copyOf(columnsByName.values());
    }

    /** Returns the names that normalization would confuse with another of the same file, or with one of another unit. */
    private static Set<String> findAmbiguousNames(List<SourceFile> files) {
        Set<String> names = new HashSet<>();
        Set<String> repeatedNames = new HashSet<>();
        SetMultimap<String, String> unitsByName = HashMultimap.create();
        for (SourceFile file : files) {
            Set<String> normalizedNames = new HashSet<>(Set.of(""));
            for (String name : Lists.transform(file.getColumns(), CopyColumn::name)) {
                names.add(name);
                if (!normalizedNames.add(normalizeName(name))) {
                    repeatedNames.add(normalizeName(name));
                }
                if (!getUnitSymbols(name).isEmpty()) {
                    unitsByName.put(removeSeparators(name), getUnitSymbols(name));
                }
            }
        }
        names.removeIf(name -> !repeatedNames.contains(normalizeName(name))
                && unitsByName.get(removeSeparators(name)).size() < 2);
        return names;
    }

    /** Returns the new table's name for each of one file's {@code columns}: that of the earlier column that it alone matches, if any. */
    private static List<String> chooseNames(
            List<CopyColumn> columns, List<CopyColumn> earlierColumns, Set<String> ambiguousNames) {
        List<List<CopyColumn>> matches = columns.stream()
                .map(CopyColumn::name)
                .map(name -> findMatches(name, earlierColumns).stream()
                        .filter(match -> !ambiguousNames.contains(name)
                                || getUnitSymbols(match.name()).equals(getUnitSymbols(name)))
                        .toList())
                .toList();
        List<String> names = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            List<CopyColumn> match = matches.get(index);
            String name = columns.get(index).name();
            if (match.size() == 1 && Collections.frequency(matches, match) == 1) {
                names.add(match.getFirst().name());
            } else {
                names.add(ambiguousNames.contains(name) ? name : normalizeName(name));
            }
        }
        return names;
    }

    /** Returns the table's column for each column of {@code file}. */
    public static List<CopyColumn> findTargets(SourceFile file, List<CopyColumn> tableColumns) throws LoadException {
        if (!file.hasColumnNames()) {
            if (file.getColumns().size() != tableColumns.size()) {
                throw new LoadException("%s has %s columns, but the table has %s"
                        .formatted(file.getName(), file.getColumns().size(), tableColumns.size()));
            }
            return tableColumns;
        }
        List<CopyColumn> targets = new ArrayList<>();
        for (CopyColumn column : file.getColumns()) {
            List<CopyColumn> matches = findMatches(column.name(), tableColumns);
            if (matches.size() != 1) {
                throw new LoadException(
                        "%s: column %s matches %s of the table's columns %s"
                                .formatted(
                                        file.getName(),
                                        LoadException.quoteText(column.name()),
                                        matches.isEmpty() ? "none" : "several",
                                        Lists.transform(tableColumns, CopyColumn::name)),
                        /* isUnknownColumn= */ matches.isEmpty());
            }
            if (targets.contains(matches.getFirst())) {
                throw new LoadException("%s has two columns named %s"
                        .formatted(file.getName(), LoadException.quoteText(column.name())));
            }
            targets.add(matches.getFirst());
        }
        return targets;
    }

    /** Returns the columns that have {@code name}, in the strictest comparison that finds any. */
    public static List<CopyColumn> findMatches(String name, List<CopyColumn> columns) {
        for (UnaryOperator<String> form : NAME_FORMS) {
            String expected = form.apply(name);
            List<CopyColumn> matches = columns.stream()
                    .filter(column -> form.apply(column.name()).equals(expected))
                    .toList();
            if (!expected.isEmpty() && matches.stream().anyMatch(column -> hasCompatibleUnits(name, column.name()))) {
                return matches;
            }
        }
        return List.of();
    }

    /** Returns whether {@code name} and a file's {@code column} mean one of {@code tableColumns} or, without those, of a new table. */
    static boolean isSameColumn(String name, CopyColumn column, List<CopyColumn> tableColumns) {
        return tableColumns.isEmpty()
                ? !findMatches(name, List.of(column)).isEmpty()
                        && getUnitSymbols(name).equals(getUnitSymbols(column.name()))
                : findMatches(name, tableColumns).equals(findMatches(column.name(), tableColumns));
    }

    private static boolean hasCompatibleUnits(String leftName, String rightName) {
        String left = getUnitSymbols(leftName);
        String right = getUnitSymbols(rightName);
        return left.isEmpty() || right.isEmpty() || left.equals(right);
    }

    private static String getUnitSymbols(String name) {
        return NON_UNIT_CHARACTER
                .matcher(name.replace(">=", "≥").replace("<=", "≤"))
                .replaceAll("");
    }

    private static String removeSeparators(String name) {
        return WORD_SEPARATOR.matcher(normalizeName(name)).replaceAll("");
    }

    /** Returns {@code name} in lower case with underscores between words. */
    private static String normalizeName(String name) {
        String composed = Normalizer.normalize(name, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
        return CharMatcher.is(' ')
                .trimAndCollapseFrom(PUNCTUATION.matcher(composed).replaceAll(" "), '_');
    }

    private static boolean isFloat(DataType type) {
        return type.getRepresentation() == Representation.DOUBLE;
    }

    private static DataType mergeTypes(DataType left, DataType right) {
        if (left.equals(DataType.UNKNOWN) || right.equals(DataType.UNKNOWN)) {
            return left.equals(DataType.UNKNOWN) ? right : left;
        }
        DataType common;
        try {
            common = TypeCoercion.getCommonType("load", List.of(left, right));
        } catch (SqlException _) { // There is no common type.
            return DataType.TEXT;
        }
        if (isFloat(left) != isFloat(right)) { // A double holds every integer of 32 bits, but no wider type.
            TypeKind exactKind = (isFloat(left) ? right : left).kind();
            return exactKind == TypeKind.BIGINT || exactKind == TypeKind.NUMERIC ? DataType.NUMERIC : DataType.DOUBLE;
        }
        return common.hasFixedScale() && common.precision() == DataType.UNSPECIFIED
                ? DataType.ofNumeric(NUMERIC_PRECISION, common.scale())
                : common;
    }
}
