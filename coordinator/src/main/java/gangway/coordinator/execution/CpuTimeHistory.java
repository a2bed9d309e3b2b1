package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.Team;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The CPU times of each team's recent statements by shape, which correct the planner's estimates. Thread-safe.
 *
 * <p>Teams share neither samples nor capacity, so an estimate reveals nothing about another team. The history holds no text or
 * value of a statement. It is local to this coordinator, and the managers' log has only the corrected estimates.
 * See journal/learned-cpu-times.md.
 */
public final class CpuTimeHistory {
    /** A shape takes about 200 bytes. */
    static final int MAX_SHAPE_COUNT_PER_TEAM = 512;

    private static final int MAX_SAMPLE_COUNT = 8;

    /** A sample applies to estimates within this factor of its own, because fixed costs dominate the ratios of small ones. */
    private static final double MAX_ESTIMATE_RATIO = 4;

    /**
     * The statements that share their samples.
     *
     * @param isPrivileged separates an administrator's statements, which the team's members may not see
     * @param hash see {@link gangway.planner.BoundQuery#getShapeHash}
     */
    public record Shape(String team, long teamCreationVersion, boolean isPrivileged, int hash) {
        public static Shape create(Catalog catalog, String teamName, boolean isPrivileged, int hash) {
            Team team = catalog.teams().get(teamName);
            return new Shape(teamName, team == null ? -1 : team.creationVersion(), isPrivileged, hash);
        }
    }

    /** A ring buffer. An unused element has the estimate 0. */
    private static final class Samples {
        final float[] estimatedNanos = new float[MAX_SAMPLE_COUNT];
        final float[] ratios = new float[MAX_SAMPLE_COUNT];
        int nextIndex;
    }

    /** Each value is in order of access, and is guarded by its own monitor. */
    private final Map<String, SequencedMap<Shape, Samples>> shapesByTeam = new ConcurrentHashMap<>();

    /** Returns the expected CPU time over {@code estimatedNanos}: the median of 1 and the ratios of the samples that apply. */
    public double computeFactor(Shape shape, double estimatedNanos) {
        double[] ratios = new double[MAX_SAMPLE_COUNT + 1];
        ratios[0] = 1;
        int ratioCount = 1;
        SequencedMap<Shape, Samples> shapes = getShapes(shape.team());
        synchronized (shapes) {
            Samples samples = shapes.get(shape);
            for (int index = 0; samples != null && index < MAX_SAMPLE_COUNT; index++) {
                double estimateRatio = samples.estimatedNanos[index] / estimatedNanos;
                if (estimateRatio >= 1 / MAX_ESTIMATE_RATIO && estimateRatio <= MAX_ESTIMATE_RATIO) {
                    ratios[ratioCount++] = samples.ratios[index];
                }
            }
        }
        Arrays.sort(ratios, 0, ratioCount);
        return Math.sqrt(ratios[(ratioCount - 1) / 2] * ratios[ratioCount / 2]);
    }

    /** Records a successful run. {@code estimatedNanos} is the estimate before its correction. */
    void addSample(Shape shape, double estimatedNanos, long cpuNanos) {
        if (estimatedNanos < 1 || cpuNanos <= 0) {
            return;
        }
        SequencedMap<Shape, Samples> shapes = getShapes(shape.team());
        synchronized (shapes) {
            Samples samples = shapes.computeIfAbsent(shape, _ -> new Samples());
            samples.estimatedNanos[samples.nextIndex] = (float) estimatedNanos;
            samples.ratios[samples.nextIndex] = (float) (cpuNanos / estimatedNanos);
            samples.nextIndex = (samples.nextIndex + 1) % MAX_SAMPLE_COUNT;
            if (shapes.size() > MAX_SHAPE_COUNT_PER_TEAM) {
                shapes.pollFirstEntry();
            }
        }
    }

    void removeDroppedTeams(Catalog catalog) {
        shapesByTeam.keySet().retainAll(catalog.teams().keySet());
    }

    private SequencedMap<Shape, Samples> getShapes(String team) {
        return shapesByTeam.computeIfAbsent(team, _ -> new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true));
    }
}
