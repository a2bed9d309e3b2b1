package gangway.tests.upgrade;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import gangway.columnar.Batch;
import gangway.columnar.BatchEncoder;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.vector.KeyHasher;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.ResolvedCall;
import gangway.plan.node.AggregateCall;
import gangway.rpc.codec.VersionGate;
import gangway.storage.SegmentEncoder;
import gangway.storage.SegmentId;
import gangway.storage.StoredColumn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Describes the formats that no declared type shows, by what they make of fixed rows: hashes, partial states, pages and segments. */
final class FormatSamples {
    private static final int ROW_COUNT = 300;
    private static final ImmutableMap<DataType, IntFunction<Object>> COLUMNS = ImmutableMap.of(
            DataType.BOOLEAN,
            index -> index % 3 == 0,
            DataType.INTEGER,
            index -> index * 7L - 50,
            DataType.BIGINT,
            index -> 1_000_003L * index * index,
            DataType.DOUBLE,
            index -> index * 0.25,
            DataType.ofNumeric(12, 2),
            index -> BigDecimal.valueOf(index * 31L, 2),
            DataType.NUMERIC,
            index -> BigDecimal.valueOf(index * 31L, index % 4),
            DataType.TEXT,
            index -> "consignment " + index % 17,
            DataType.DATE,
            index -> 20_000L + index,
            DataType.INTERVAL,
            index -> new Interval(index % 2, index % 5, index * 1_000L),
            DataType.ofArray(DataType.BIGINT),
            index -> List.of((long) index, 1L));

    private FormatSamples() {}

    static List<String> describeSamples() {
        List<String> lines = new ArrayList<>();
        COLUMNS.forEach((type, values) -> {
            Vector column = buildColumn(type, values);
            Batch batch = new Batch(ROW_COUNT, new Vector[] {column});
            long[] hashes = new KeyHasher(List.of(type, type), new int[] {0, 1})
                    .hashKeys(new Batch(ROW_COUNT, new Vector[] {column, column}));
            lines.add("hash of %s: %08x".formatted(type, Arrays.hashCode(Arrays.copyOf(hashes, ROW_COUNT))));
            lines.add("page of %s: %s"
                    .formatted(type, Hashing.crc32c().hashBytes(new BatchEncoder().encodeBatch(batch))));
            lines.add("segment of %s: %s".formatted(type, hashSegment(type, batch)));
            for (AggregateFunction function : AggregateFunction.values()) {
                describeState(function, type, column).ifPresent(lines::add);
            }
        });
        return lines;
    }

    private static Vector buildColumn(DataType type, IntFunction<Object> values) {
        VectorBuilder builder = new VectorBuilder(type);
        IntStream.range(0, ROW_COUNT).mapToObj(values).forEach(builder::appendValue);
        return builder.build();
    }

    /** Each extent ends with its CRC, which would make a CRC of the file blind to it. */
    private static String hashSegment(DataType type, Batch batch) {
        Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
        SegmentEncoder encoder = new SegmentEncoder(
                new SegmentId(1, 0, 1), List.of(new StoredColumn(1, type)), _ -> null, hasher::putBytes);
        encoder.appendRows(batch, IntStream.range(0, ROW_COUNT).toArray(), 0, ROW_COUNT);
        encoder.finishSegment();
        return hasher.hash().toString();
    }

    /** Returns nothing unless {@code function} takes {@code type} without a cast, and has a state of bounded size. */
    private static Optional<String> describeState(AggregateFunction function, DataType type, Vector column) {
        if (function.getState() == AggregateFunction.State.NONE || !isActive(function)) {
            return Optional.empty();
        }
        int argumentCount = function.getState() == AggregateFunction.State.BIVARIATE_MOMENTS ? 2 : 1;
        List<Expression> arguments = Collections.nCopies(argumentCount, new Expression.ColumnReference(0, type));
        ResolvedCall<AggregateFunction> resolved;
        try {
            resolved = FunctionRegistry.resolveAggregate(Ascii.toLowerCase(function.name()), arguments);
        } catch (SqlException _) {
            return Optional.empty();
        }
        if (!resolved.arguments().equals(arguments)) {
            return Optional.empty();
        }
        AggregateCall call = new AggregateCall(
                function,
                Collections.nCopies(argumentCount, 0),
                Collections.nCopies(argumentCount, type),
                resolved.type());
        MergeableAccumulator accumulator = (MergeableAccumulator) Accumulators.create(call);
        accumulator.growGroups(1);
        accumulator.addValues(
                new int[ROW_COUNT], Collections.nCopies(argumentCount, column).toArray(Vector[]::new), ROW_COUNT);
        Vector[] states = accumulator.getStates(0, 1);
        List<String> fields = new ArrayList<>();
        for (DataType stateType : call.getStateTypes()) {
            fields.add(stateType + " " + formatValue(Values.getValue(stateType, states[fields.size()], 0)));
        }
        return Optional.of("state of %s(%s): %s".formatted(function, type, String.join(", ", fields)));
    }

    private static boolean isActive(AggregateFunction function) {
        return Arrays.stream(AggregateFunction.class.getFields())
                .anyMatch(field -> field.getName().equals(function.name())
                        && ClusterVersion.isActive(VersionGate.getVersion(field)));
    }

    /** The last digits of a float depend on the order of its additions, and so on the machine's vector size. */
    private static String formatValue(Object value) {
        return switch (value) {
            case Double number -> String.format(Locale.ROOT, "%.6e", number);
            case String text -> Hashing.crc32c().hashUnencodedChars(text).toString();
            default -> value.toString();
        };
    }
}
