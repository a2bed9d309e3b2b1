package gangway.engine.accumulator;

import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.StatisticsCollector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** Computes the text form of the {@link ColumnStatistics} of each group. */
final class StatisticsAccumulator implements MergeableAccumulator {
    private static final int ESTIMATED_BYTES_PER_GROUP = 48 << 10;

    private final List<StatisticsCollector> collectors = new ArrayList<>();
    private final VectorBuilder groupRows;
    private final FoldAccumulator mergedStates = new FoldAccumulator(
            DataType.TEXT,
            (left, right) -> ColumnStatistics.parseText((String) left)
                    .merge(ColumnStatistics.parseText((String) right))
                    .formatText());

    StatisticsAccumulator(DataType argumentType) {
        groupRows = new VectorBuilder(argumentType);
    }

    @Override
    public void growGroups(int groupCount) {
        while (collectors.size() < groupCount) {
            collectors.add(new StatisticsCollector(groupRows.getType()));
        }
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        for (int startRow = 0, endRow = 0; startRow < rowCount; startRow = endRow) {
            while (endRow < rowCount && groups[endRow] == groups[startRow]) {
                endRow++;
            }
            groupRows.clear();
            groupRows.appendRange(arguments[0], startRow, endRow - startRow);
            collectors.get(groups[startRow]).addVector(groupRows.build(), endRow - startRow);
        }
    }

    @Override
    public void addStates(int[] groups, Vector[] states, int rowCount) {
        mergedStates.addValues(groups, states, rowCount);
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        VectorBuilder results = new VectorBuilder(DataType.TEXT);
        collectors
                .subList(startGroup, startGroup + count)
                .forEach(collector -> results.appendValue(collector.build().formatText()));
        return mergedStates.combineResults(startGroup, count, results.build());
    }

    @Override
    public void clear() {
        collectors.clear();
        mergedStates.clear();
    }

    @Override
    public long getRetainedBytes() {
        return (long) ESTIMATED_BYTES_PER_GROUP * collectors.size() + groupRows.getRetainedBytes();
    }
}
