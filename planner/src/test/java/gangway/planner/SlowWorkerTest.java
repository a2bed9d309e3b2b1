package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a {@link CloseModel} with and without one slow machine. See journal/replica-choice.md. */
class SlowWorkerTest {
    /** Compilers, collections and the network take the rest of a core. */
    private static final double NORMAL_SLOWDOWN = 1.8;

    @AutoClose
    private final Planner planner = new Planner();

    /**
     * Plans are random, and on 24 workers one run in twelve exceeds {@code maxRatio}. The model therefore runs until the runs on one side of
     * the limit outnumber the others by {@code margin}. Without slowdowns, shared loads and reviews, the ratios are about 3 there.
     */
    @ParameterizedTest(name = "workers={0} slowdown={4}")
    @CsvSource(textBlock = """
            # workers, scale, coordinators, slow workers, their slowdown, maximum ratio, margin
            24,        1,     2,            1,            5,              1.4,           4
            400,       4,     50,           8,            2.5,            1.5,           1
            """)
    void movesWorkAwayFromASlowMachine(
            int workerCount,
            double scale,
            int coordinatorCount,
            int slowCount,
            double slowdown,
            double maxRatio,
            int margin)
            throws IOException {
        FakeCatalog catalog = FullClose.createCatalog(workerCount, scale, /* spreadsHotKeys= */ true);
        RackLayout.placeTables(catalog, catalog.listTables(), /* rackCount= */ 3, RackLayout.History.NEW);
        ListMultimap<String, BoundQuery> statements = ArrayListMultimap.create();
        FullClose.readQueries()
                .forEach(query -> statements.put(query.width(), catalog.bindQuery(planner, query.sql())));
        double[] slowdowns = new double[workerCount];
        Arrays.fill(slowdowns, NORMAL_SLOWDOWN);
        CloseModel.Result baseline = new CloseModel(catalog, statements, slowdowns, coordinatorCount).runClose();
        Arrays.fill(slowdowns, 0, slowCount, slowdown * NORMAL_SLOWDOWN);

        List<CloseModel.Result> passedRuns = new ArrayList<>();
        List<CloseModel.Result> failedRuns = new ArrayList<>();
        while (Math.abs(passedRuns.size() - failedRuns.size()) < margin) {
            CloseModel.Result result = new CloseModel(catalog, statements, slowdowns, coordinatorCount).runClose();
            boolean isWithinLimit =
                    result.duration() < maxRatio * baseline.duration() && result.p99() < maxRatio * baseline.p99();
            (isWithinLimit ? passedRuns : failedRuns).add(result);
        }

        assertThat(failedRuns)
                .as("runs above %s times the baseline %s", maxRatio, baseline)
                .hasSizeLessThan(passedRuns.size());
    }
}
