package gangway.planner.scheduling;

import com.google.common.primitives.Ints;
import gangway.planner.cost.Costs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The workers as a square, filled row by row in order of index. Wide exchanges follow its rows and columns. All queries
 * use the same grid, so each of N workers keeps connections to about 2 * sqrt(N) others.
 */
public final class WorkerGrid {
    private final int[] liveWorkers;
    private final Set<Integer> avoidedWorkers;
    private final int sideLength;

    public WorkerGrid(int[] liveWorkers, Set<Integer> avoidedWorkers) {
        this.liveWorkers = liveWorkers;
        this.avoidedWorkers = avoidedWorkers;
        sideLength = liveWorkers.length == 0 ? 1 : (int) Math.sqrt(Ints.max(liveWorkers)) + 1;
    }

    /** Returns the number of columns that restrict the streams of wide exchanges, which is 1 if any two workers may have one. */
    public int getPeerColumnCount() {
        return liveWorkers.length <= Costs.MAX_FULL_MESH_WORKER_COUNT ? 1 : sideLength;
    }

    /** Returns whether wide exchanges may have streams between the two workers. */
    public boolean arePeers(int worker, int otherWorker) {
        return getPeerColumnCount() == 1
                || getRow(worker) == getRow(otherWorker)
                || getColumn(worker) == getColumn(otherWorker);
    }

    int getWorkerCount() {
        return liveWorkers.length;
    }

    int getRow(int worker) {
        return worker / sideLength;
    }

    int getColumn(int worker) {
        return worker % sideLength;
    }

    List<int[]> groupByRow(int[] workers) {
        return groupWorkers(workers, this::getRow);
    }

    List<int[]> groupByColumn(int[] workers) {
        return groupWorkers(workers, this::getColumn);
    }

    /** Orders {@code workers} cyclically from {@code firstWorker}, so that each prefix spans few columns. */
    int[] sortByColumn(int[] workers, int firstWorker) {
        return Arrays.stream(workers)
                .boxed()
                .sorted(Comparator.comparingInt(worker -> Math.floorMod(
                        getColumnMajorIndex(worker) - getColumnMajorIndex(firstWorker), sideLength * sideLength)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /**
     * Returns, for each of {@code rows} and each of {@code columns}, the worker at which they intersect. If that one is
     * absent, dead or avoided, an element of the column replaces it.
     */
    int[][] findIntersections(List<int[]> rows, List<int[]> columns) {
        BitSet usableWorkers = new BitSet();
        Arrays.stream(liveWorkers).forEach(usableWorkers::set);
        avoidedWorkers.forEach(usableWorkers::clear);
        return rows.stream()
                .map(rowWorkers -> getRow(rowWorkers[0]))
                .map(row -> columns.stream()
                        .mapToInt(columnWorkers -> {
                            int worker = row * sideLength + getColumn(columnWorkers[0]);
                            return usableWorkers.get(worker) ? worker : columnWorkers[row % columnWorkers.length];
                        })
                        .toArray())
                .toArray(int[][]::new);
    }

    private int getColumnMajorIndex(int worker) {
        return getColumn(worker) * sideLength + getRow(worker);
    }

    private static List<int[]> groupWorkers(int[] workers, Function<Integer, Integer> classifier) {
        return Arrays.stream(workers)
                .boxed()
                .collect(Collectors.groupingBy(classifier, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Ints::toArray)
                .toList();
    }
}
