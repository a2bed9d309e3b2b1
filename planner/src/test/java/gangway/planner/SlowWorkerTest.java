package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a {@link CloseModel} with and without one slow machine. See journal/replica-choice.md. */
class SlowWorkerTest {
    /** Compilers, collections and the network take the rest of a core. */
    private static final double NORMAL_SLOWDOWN = 1.8;

    /** Plans are random, and the ratios reach 1.25. Without slowdowns, shared loads and reviews, those of the p99 exceed 2. */
    private static final double MAX_RATIO = 1.5;

    @AutoClose
    private final Planner planner = new Planner();

    @ParameterizedTest(name = "workers={0} slowdown={4}")
    @CsvSource(textBlock = """
            # workers, scale, coordinators, slow workers, their slowdown
            24,        1,     2,            1,            5
            400,       4,     50,           8,            2.5
            """)
    void movesWorkAwayFromASlowMachine(
            int workerCount, double scale, int coordinatorCount, int slowCount, double slowdown) throws IOException {
        FakeCatalog catalog = FullClose.createCatalog(workerCount, scale, /* spreadsHotKeys= */ true);
        RackLayout.placeTables(catalog, catalog.listTables(), /* rackCount= */ 3, RackLayout.History.NEW);
        ListMultimap<String, BoundQuery> statements = ArrayListMultimap.create();
        FullClose.readQueries()
                .forEach(query -> statements.put(query.width(), catalog.bindQuery(planner, query.sql())));
        double[] slowdowns = new double[workerCount];
        Arrays.fill(slowdowns, NORMAL_SLOWDOWN);
        CloseModel.Result baseline = new CloseModel(catalog, statements, slowdowns, coordinatorCount).runClose();
        Arrays.fill(slowdowns, 0, slowCount, slowdown * NORMAL_SLOWDOWN);

        CloseModel.Result result = new CloseModel(catalog, statements, slowdowns, coordinatorCount).runClose();

        assertThat(result.duration()).as("duration").isLessThan(MAX_RATIO * baseline.duration());
        assertThat(result.p99()).as("p99").isLessThan(MAX_RATIO * baseline.p99());
    }
}
