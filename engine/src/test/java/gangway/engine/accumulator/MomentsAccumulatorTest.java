package gangway.engine.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.Vector;
import gangway.engine.vector.Selections;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentsAccumulatorTest {
    /** Each batch has its own groups. Three of them are summed by batch, and 700 by row. */
    @ParameterizedTest(name = "groupsPerBatch={0}")
    @ValueSource(ints = {3, 700})
    void matchesTheTwoPassCovarianceAfterAMerge(int groupsPerBatch) {
        AggregateCall call = new AggregateCall(
                AggregateFunction.COVAR_POP, List.of(0, 1), List.of(DataType.DOUBLE, DataType.DOUBLE), DataType.DOUBLE);
        int groupCount = 2 * groupsPerBatch;
        MomentsAccumulator merged = new MomentsAccumulator(call);
        merged.growGroups(groupCount);
        Random random = new Random(1);
        ListMultimap<Integer, double[]> pairsByGroup = ArrayListMultimap.create();

        MomentsAccumulator partial = new MomentsAccumulator(call);
        for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
            int firstGroup = batchIndex % 2 * groupsPerBatch;
            int[] groups = random.ints(Batch.MAX_ROW_COUNT, firstGroup, firstGroup + groupsPerBatch)
                    .toArray();
            double[] xs = random.doubles(groups.length, 1e6, 1e6 + 10).toArray();
            double[] ys = Arrays.stream(xs).map(x -> random.nextDouble() - x).toArray();
            IntStream.range(0, groups.length)
                    .forEach(row -> pairsByGroup.put(groups[row], new double[] {xs[row], ys[row]}));
            partial.clear();
            partial.growGroups(groupCount);
            partial.addValues(
                    groups, new Vector[] {new DoubleVector(ys, null), new DoubleVector(xs, null)}, groups.length);
            merged.addStates(Selections.getIdentity(), partial.getStates(0, groupCount), groupCount);
        }

        double[] actual = ((DoubleVector) merged.getResults(0, groupCount)).values();
        pairsByGroup.asMap().forEach((group, pairs) -> {
            double meanX = computeMean(pairs, pair -> pair[0]);
            double meanY = computeMean(pairs, pair -> pair[1]);
            assertThat(actual[group])
                    .isCloseTo(computeMean(pairs, pair -> (pair[0] - meanX) * (pair[1] - meanY)), Offset.offset(1e-6));
        });
    }

    private static double computeMean(Collection<double[]> pairs, ToDoubleFunction<double[]> function) {
        return pairs.stream().mapToDouble(function).average().orElseThrow();
    }
}
