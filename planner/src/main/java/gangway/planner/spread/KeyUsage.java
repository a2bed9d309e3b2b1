package gangway.planner.spread;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The estimated rows that this coordinator's recent statements have had in each {@link KeyUse}. Thread-safe. */
public final class KeyUsage {
    private static final int MAX_USE_COUNT = 10_000;

    /** Fewer rows cannot repay the rewrite of a table that is worth spreading. */
    private static final double MIN_ROW_COUNT = 1000;

    private final Map<KeyUse, Double> rowCountsByUse = new ConcurrentHashMap<>();

    public void addUses(Map<KeyUse, Double> rowCounts) {
        rowCounts.forEach((use, rowCount) -> {
            if (rowCount >= MIN_ROW_COUNT
                    && (rowCountsByUse.size() < MAX_USE_COUNT || rowCountsByUse.containsKey(use))) {
                rowCountsByUse.merge(use, rowCount, Double::sum);
            }
        });
    }

    public Map<KeyUse, Double> getRowCounts() {
        return Map.copyOf(rowCountsByUse);
    }

    /** Halves all counts, so that uses which have ended are forgotten. */
    public void decayCounts() {
        rowCountsByUse.replaceAll((_, rowCount) -> rowCount / 2);
        rowCountsByUse.values().removeIf(rowCount -> rowCount < MIN_ROW_COUNT);
    }
}
