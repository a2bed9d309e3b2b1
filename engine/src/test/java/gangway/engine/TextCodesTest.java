package gangway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.context.BatchSource;
import gangway.engine.key.TextKeyEncoder;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Text that arrives with several dictionaries, and passes through operators as codes. */
class TextCodesTest {
    private static final ImmutableList<DataType> TYPES = ImmutableList.of(DataType.BIGINT, DataType.TEXT);

    @ParameterizedTest
    @EnumSource
    void emitsBuildTextAfterMergingItsDictionaries(TestHost.Mode mode) {
        List<List<Object>> rows = createRows();
        TestHost host = new DictionaryHost(mode, rows);
        PlanNode join = new PlanNode.Join(
                JoinType.INNER,
                host.addTable(TYPES, rows),
                host.addTable(TYPES, rows),
                List.of(new JoinKey(0, 0, false)),
                null,
                List.of(0, 3));

        TestRows.assertSameRowsInAnyOrder(host.runPlan(join), rows);
    }

    @ParameterizedTest
    @EnumSource
    void readsMaterializedText(TestHost.Mode mode) {
        List<List<Object>> rows = createRows();
        TestHost host = new DictionaryHost(mode, rows);
        PlanNode plan =
                new PlanNode.Materialize(1, host.addTable(TYPES, rows), new PlanNode.MaterializedScan(1, TYPES));

        TestRows.assertSameRowsInAnyOrder(host.runPlan(plan), rows);
    }

    @Test
    void comparesColumnsWhoseDictionariesChange() {
        List<List<Object>> rows = createRows();
        TestHost host = new DictionaryHost(TestHost.Mode.ONE_DRIVER, rows);
        PlanNode join = JoinTest.createJoin(
                JoinType.INNER,
                host.addTable(TYPES, rows),
                host.addTable(TYPES, rows),
                List.of(new JoinKey(0, 0, false)),
                false);
        PlanNode filter = new PlanNode.Filter(
                join,
                new Expression.Comparison(
                        ComparisonOperator.NOT_EQUAL,
                        new Expression.ColumnReference(1, DataType.TEXT),
                        new Expression.ColumnReference(3, DataType.TEXT)));

        assertThat(host.runPlan(filter)).isEmpty();
    }

    /** The last rows have unique strings, which ends their encoding in a stored result. */
    private static List<List<Object>> createRows() {
        Random random = new Random(1);
        return TestRows.createRows(
                200_000,
                index -> TestRows.createRow(
                        index,
                        index % 17 == 0
                                ? null
                                : index > 185_000
                                        ? "x".repeat(100) + index
                                        : "name" + (index / 9000 + random.nextInt(50))));
    }

    /** Gives each batch a dictionary of its own. */
    private static final class DictionaryHost extends TestHost {
        private final List<Batch> batches;

        DictionaryHost(Mode mode, List<List<Object>> rows) {
            super(mode);
            batches = Lists.partition(rows, Batch.MAX_ROW_COUNT).stream()
                    .map(DictionaryHost::encodeRows)
                    .toList();
        }

        @Override
        public BatchSource openSource(PlanNode leaf) {
            Queue<Batch> remaining = new ConcurrentLinkedQueue<>(batches);
            return _ -> remaining::poll;
        }

        private static Batch encodeRows(List<List<Object>> rows) {
            Batch batch = Batch.fromRows(TYPES, rows);
            TextKeyEncoder encoder = new TextKeyEncoder();
            Vector text = encoder.decodeValues(encoder.encodeValues(batch.getColumn(1), rows.size()), rows.size());
            return new Batch(rows.size(), batch.getColumn(0), text);
        }
    }
}
