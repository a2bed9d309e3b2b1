package gangway.benchmark.comparison;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The value of every run, kept in a tab-separated file: measurement, metric, system, then one column per run. */
final class Results {
    static final String FAILURE_METRIC = "wrong or failed queries";

    record Key(String measurement, String metric, SystemName system) {}

    /** Receives the figures of one run of one system. */
    interface Recorder {
        void recordValue(String metric, double value) throws IOException;
    }

    private final Path file;
    private final ListMultimap<Key, Double> values =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final Set<String> startedMeasurements = new HashSet<>();

    Results(Path file) throws IOException {
        this.file = file;
        if (Files.exists(file)) {
            for (String line : Files.readAllLines(file)) {
                List<String> fields = Splitter.on('\t').splitToList(line);
                values.putAll(
                        new Key(fields.get(0), fields.get(1), SystemName.valueOf(fields.get(2))),
                        fields.stream().skip(3).map(Double::valueOf).toList());
            }
        }
    }

    /** The first call for a measurement discards its stored values, so that runs of different sessions never mix. */
    Recorder createRecorder(String measurement, SystemName system) {
        if (startedMeasurements.add(measurement)) {
            values.keySet().removeIf(key -> key.measurement.equals(measurement));
        }
        return (metric, value) -> {
            values.put(new Key(measurement, metric, system), value);
            Files.writeString(file, formatTable());
        };
    }

    Map<Key, List<Double>> getValues() {
        return Multimaps.asMap(values);
    }

    /** Returns whether a query that Gangway ran since this object's creation failed or had a wrong answer. */
    boolean hasGangwayFailure() {
        return startedMeasurements.stream()
                .flatMap(measurement -> values.get(new Key(measurement, FAILURE_METRIC, SystemName.GANGWAY)).stream())
                .anyMatch(failureCount -> failureCount > 0);
    }

    String formatTable() {
        StringBuilder table = new StringBuilder();
        getValues()
                .forEach((key, runs) -> table.append("%s\t%s\t%s\t%s\n"
                        .formatted(
                                key.measurement,
                                key.metric,
                                key.system,
                                runs.stream().map(Results::formatNumber).collect(joining("\t")))));
        return table.toString();
    }

    /** Rounds to four significant digits. */
    static String formatNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value)
                        .round(new MathContext(4))
                        .stripTrailingZeros()
                        .toPlainString()
                : Double.toString(value);
    }
}
