package gangway.planner.spread;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.TypeKind;
import gangway.expression.value.Integers;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.cost.ColumnEstimate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Chooses the spread columns of tables that share a map. The joins that have run decide. Without any, it takes columns that
 * look like a primary key and its foreign keys, and failing that the column with the most values.
 */
final class SpreadColumnChooser {
    private static final ImmutableSet<TypeKind> IDENTIFIER_KINDS = Sets.immutableEnumSet(
            TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR, TypeKind.UUID);

    /** A column with this many distinct values for each row may be unique, given the error of the estimate. */
    private static final double UNIQUE_FRACTION = 0.8;

    /** The part of the smaller set of values that the other must seem to contain, for one column to refer to the other. */
    private static final double MIN_CONTAINED_FRACTION = 0.7;

    private static final double SAME_NAME_SCORE = 0.5;

    /** While two tables are loaded in parts, a key and a reference of the same name need not share any value yet. */
    private static final double DISJOINT_VALUES_SCORE = 0.01;

    /** The serial ids of any two tables overlap, and often have the same name. */
    private static final double BOTH_UNIQUE_PENALTY = 0.6;

    /** A column that depends on the key would not divide it, and has a value that is as frequent as the hottest key. */
    private static final double MAX_VALUE_TO_KEY_RATIO = 0.25;

    /** Another column is worth a rewrite once exchanges have moved this many times the table's rows for lack of it. */
    static final double MIN_MOVED_MULTIPLE = 2;

    record Choice(int columnId, boolean isGuessed) {}

    private record Candidate(
            long tableId,
            ColumnDefinition column,
            ColumnStatistics statistics,
            ColumnEstimate estimate,
            boolean dividesKeys) {
        KeyUse.Column getId() {
            return new KeyUse.Column(tableId, column.id());
        }

        double getUniqueness() {
            return Math.min(1, estimate.distinctCount() / estimate.sourceRowCount() / UNIQUE_FRACTION);
        }
    }

    private final List<KeyCounts> tables;
    private final Map<KeyUse, Double> rowCountsByUse = new HashMap<>();
    private final List<Candidate> candidates = new ArrayList<>();

    SpreadColumnChooser(List<KeyCounts> tables, DataLayout layout, Map<KeyUse, Double> allRowCountsByUse) {
        this.tables = tables;
        tables.forEach(table -> addCandidates(table, layout));
        Set<KeyUse.Column> usableColumns = candidates.stream()
                .filter(Candidate::dividesKeys)
                .map(Candidate::getId)
                .collect(ImmutableSet.toImmutableSet());
        allRowCountsByUse.forEach((use, rowCount) -> {
            if (usableColumns.contains(use.first()) && usableColumns.contains(use.second())) {
                rowCountsByUse.put(use, rowCount);
            }
        });
    }

    /** Returns the choice for each table that has a suitable column. */
    Map<Long, Choice> chooseColumns(LongPredicate mayChangeColumn) {
        Map<Long, Choice> fixed = new HashMap<>();
        for (KeyCounts table : tables) {
            Spread spread = table.getSpread();
            if ((spread.mode() == Spread.Mode.FIXED_COLUMN && table.table().getColumnIndex(spread.columnId()) >= 0)
                    || (table.table().findSpreadColumn() != null
                            && !mayChangeColumn.test(table.table().id()))) {
                fixed.put(table.table().id(), new Choice(spread.columnId(), spread.isGuessed()));
            }
        }
        Map<Long, Choice> byJoins = new HashMap<>(fixed);
        addUses(byJoins, rowCountsByUse, /* isGuessed= */ false);
        completeChoices(byJoins);
        Map<Long, Choice> withoutJoins = new HashMap<>(fixed);
        completeChoices(withoutJoins);

        double rewrittenRowCount = tables.stream()
                .filter(table -> table.table().findSpreadColumn() != null
                        && !hasColumn(
                                byJoins,
                                new KeyUse.Column(
                                        table.table().id(), table.getSpread().columnId())))
                .mapToLong(KeyCounts::getRowCount)
                .sum();
        double localRowCount = countLocalRows(withoutJoins);
        double gainedRowCount = countLocalRows(byJoins) - localRowCount;
        return rewrittenRowCount == 0
                        || gainedRowCount >= Math.max(localRowCount, MIN_MOVED_MULTIPLE * rewrittenRowCount)
                ? byJoins
                : withoutJoins;
    }

    private void addCandidates(KeyCounts counts, DataLayout layout) {
        TableDefinition table = counts.table();
        double maxValueShare = Math.max(MAX_VALUE_TO_KEY_RATIO * counts.measureLargestKey(), HotKeyMapBuilder.PART_SIZE)
                / table.getShardCount();
        for (ColumnDefinition column : table.columns()) {
            ColumnStatistics statistics = layout.getColumnStatistics(table.id(), column.id());
            ColumnEstimate estimate = ColumnEstimate.fromStatistics(statistics, column.type(), counts.getRowCount());
            if (table.canSpreadBy(column.id()) && estimate.distinctCount() >= 2) {
                candidates.add(new Candidate(
                        table.id(),
                        column,
                        statistics,
                        estimate,
                        estimate.estimateLargestShare(true) <= maxValueShare));
            }
        }
    }

    private void completeChoices(Map<Long, Choice> choices) {
        addCurrentColumns(choices, /* isGuessed= */ false);
        addUses(choices, guessUses(), /* isGuessed= */ true);
        addCurrentColumns(choices, /* isGuessed= */ true);
        candidates.stream()
                .sorted(Comparator.comparing(Candidate::dividesKeys)
                        .thenComparingDouble(Candidate::getUniqueness)
                        .thenComparing(candidate ->
                                Integers.isInteger(candidate.column.type().kind()))
                        .reversed())
                .forEach(candidate -> choices.putIfAbsent(candidate.tableId, new Choice(candidate.column.id(), true)));
    }

    private void addCurrentColumns(Map<Long, Choice> choices, boolean isGuessed) {
        for (KeyCounts table : tables) {
            if (table.table().findSpreadColumn() != null && table.getSpread().isGuessed() == isGuessed) {
                choices.putIfAbsent(
                        table.table().id(), new Choice(table.getSpread().columnId(), isGuessed));
            }
        }
    }

    /** Takes the columns of each use that agrees with the choices so far, the one with the greatest weight first. */
    private static void addUses(Map<Long, Choice> choices, Map<KeyUse, Double> weightsByUse, boolean isGuessed) {
        List<KeyUse> uses = new ArrayList<>(weightsByUse.keySet());
        uses.sort(Comparator.<KeyUse>comparingDouble(use -> -weightsByUse.getOrDefault(use, 0.0))
                .thenComparingInt(use -> use.first().columnId())
                .thenComparingInt(use -> use.second().columnId()));
        for (KeyUse use : uses) {
            Map<Long, Choice> extended = new HashMap<>(choices);
            extended.putIfAbsent(use.first().tableId(), new Choice(use.first().columnId(), isGuessed));
            extended.putIfAbsent(use.second().tableId(), new Choice(use.second().columnId(), isGuessed));
            if (isLocal(extended, use)) {
                choices.putAll(extended);
            }
        }
    }

    /** Scores the pairs of columns whose sets of values are so alike that one may refer to the other. */
    private Map<KeyUse, Double> guessUses() {
        List<Candidate> identifiers = candidates.stream()
                .filter(candidate -> candidate.dividesKeys
                        && IDENTIFIER_KINDS.contains(candidate.column.type().kind()))
                .toList();
        Map<KeyUse, Double> scoresByUse = new HashMap<>();
        for (Candidate first : identifiers) {
            for (Candidate second : identifiers) {
                double score = first.tableId < second.tableId ? scorePair(first, second) : 0;
                if (score > 0) {
                    scoresByUse.put(KeyUse.of(first.getId(), second.getId()), score);
                }
            }
        }
        return scoresByUse;
    }

    private static double scorePair(Candidate first, Candidate second) {
        double firstCount = first.statistics.estimateDistinctCount();
        double secondCount = second.statistics.estimateDistinctCount();
        double unionCount = first.statistics.merge(second.statistics).estimateDistinctCount();
        double commonCount = firstCount + secondCount - unionCount;
        boolean hasSameName = first.column.name().equals(second.column.name());
        if (commonCount < MIN_CONTAINED_FRACTION * Math.min(firstCount, secondCount)) {
            return hasSameName && Math.max(first.getUniqueness(), second.getUniqueness()) == 1
                    ? DISJOINT_VALUES_SCORE
                    : 0;
        }
        double similarity = commonCount / unionCount
                + (hasSameName ? SAME_NAME_SCORE : 0)
                - (Math.min(first.getUniqueness(), second.getUniqueness()) == 1 ? BOTH_UNIQUE_PENALTY : 0);
        return similarity * Math.max(first.getUniqueness(), second.getUniqueness());
    }

    private double countLocalRows(Map<Long, Choice> choices) {
        return rowCountsByUse.entrySet().stream()
                .filter(entry -> isLocal(choices, entry.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    private static boolean isLocal(Map<Long, Choice> choices, KeyUse use) {
        return hasColumn(choices, use.first()) && hasColumn(choices, use.second());
    }

    private static boolean hasColumn(Map<Long, Choice> choices, KeyUse.Column column) {
        Choice choice = choices.get(column.tableId());
        return choice != null && choice.columnId == column.columnId();
    }
}
