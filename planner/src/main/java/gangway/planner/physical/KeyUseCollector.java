package gangway.planner.physical;

import gangway.expression.Expression;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.spread.KeyUse;
import gangway.planner.template.ScanTemplate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Collects the columns by which a statement's tables would best be spread. */
final class KeyUseCollector {
    private record StoredColumn(int scanId, long tableId, Distribution.Hashed layout, int columnId) {}

    private record Equality(StoredColumn left, StoredColumn right) {}

    private final Map<Expression, StoredColumn> storedColumns = new HashMap<>();
    private final Map<KeyUse, Double> rowCountsByUse = new HashMap<>();

    void addColumn(Expression column, ScanTemplate scan, int columnId) {
        TableDefinition table = scan.table();
        if (table.distribution() instanceof Distribution.Hashed layout && layout.shardCount() > 1 && columnId >= 0) {
            storedColumns.put(column, new StoredColumn(scan.scanId(), table.id(), layout, columnId));
        }
    }

    /** Records a join whose smaller side has {@code rowCount} rows. */
    void addJoin(List<KeyPair> keys, double rowCount) {
        List<Equality> equalities = new ArrayList<>();
        for (KeyPair key : keys) {
            StoredColumn left = storedColumns.get(Locality.stripCasts(key.probe()));
            StoredColumn right = storedColumns.get(Locality.stripCasts(key.build()));
            if (left != null && right != null) {
                equalities.add(new Equality(left, right));
            }
        }
        if (equalities.size() > 1) {
            equalities.stream()
                    .collect(Collectors.groupingBy(equality -> List.of(equality.left.scanId, equality.right.scanId)))
                    .values()
                    .forEach(scanEqualities -> addEqualities(scanEqualities, rowCount));
        }
    }

    void addWindow(List<? extends Expression> partitionKeys, double rowCount) {
        addJoin(partitionKeys.stream().map(key -> new KeyPair(key, key, true)).toList(), rowCount);
    }

    Map<KeyUse, Double> getRowCounts() {
        return Map.copyOf(rowCountsByUse);
    }

    private void addEqualities(List<Equality> equalities, double rowCount) {
        Distribution.Hashed left = equalities.getFirst().left.layout;
        Distribution.Hashed right = equalities.getFirst().right.layout;
        boolean equatesKeys = left.shardCount() == right.shardCount()
                && left.columnIds().size() == right.columnIds().size()
                && IntStream.range(0, left.columnIds().size())
                        .allMatch(index -> equalities.stream()
                                .anyMatch(equality -> equality.left.columnId
                                                == left.columnIds().get(index)
                                        && equality.right.columnId
                                                == right.columnIds().get(index)));
        for (Equality equality : equatesKeys ? equalities : List.<Equality>of()) {
            if (!left.columnIds().contains(equality.left.columnId)
                    && !right.columnIds().contains(equality.right.columnId)) {
                rowCountsByUse.merge(
                        KeyUse.of(
                                new KeyUse.Column(equality.left.tableId, equality.left.columnId),
                                new KeyUse.Column(equality.right.tableId, equality.right.columnId)),
                        rowCount,
                        Double::sum);
            }
        }
    }
}
