package gangway.benchmark.comparison;

import gangway.benchmark.monthend.MonthEndClose;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.WorkloadSize;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all measurements share. */
final class BenchmarkOptions {
    @Option(
            names = "--systems",
            split = ",",
            description = "Each measurement uses those that apply to it, of: ${COMPLETION-CANDIDATES}.")
    Set<SystemName> systems = EnumSet.complementOf(EnumSet.of(SystemName.BASELINE, SystemName.CLICKHOUSE));

    @Option(
            names = "--output-directory",
            description = "Receives results.tsv and chart.svg. Other measurements' results are kept.")
    Path outputDirectory = Path.of("target/benchmark");

    @Option(names = "--scale", description = "The size of a close's data; 1 is about 20 million rows.")
    double scale = 1;

    @Option(names = "--clients", description = "The number of a close's clients, each of which runs two queries.")
    int clientCount = 3000;

    @Option(names = "--warm-up-clients", description = "The most clients of a close's warm-up.")
    int warmUpClientCount = 3000;

    @Option(
            names = "--templates",
            description = "A regular expression for the names of the templates that a close runs.")
    Pattern templateNames = Pattern.compile(".*");

    @Option(names = "--repeat-share", description = "The probability that a dashboard query repeats an earlier one.")
    double repeatShare = 0.8;

    @Option(names = "--feature-rows", split = ",", description = "The row counts of the features' largest table.")
    List<Long> featureRowCounts = List.of(10_000L, 4_000_000L);

    @Option(names = "--features", description = "A regular expression for the names of the features to time.")
    Pattern featureNames = Pattern.compile(".*");

    @Option(names = "--feature-clients", split = ",", description = "Gangway's clients, of: ${COMPLETION-CANDIDATES}.")
    Set<FeatureClient> featureClients = EnumSet.allOf(FeatureClient.class);

    @Option(names = "--tpch-scale", description = "The TPC-H scale factor.")
    double tpchScaleFactor = 10;

    @Option(names = "--result-rows", description = "The row count of the large result.")
    long resultRowCount = 10_000_000;

    @Option(names = "--seed", description = "The seed of the data and the trace. The warm-up trace uses the next one.")
    long seed = 1;

    @Option(names = "--runs", description = "The number of timed runs of each system.")
    int runCount = 3;

    @Option(names = "--workers", description = "The worker count of Gangway and of Trino.")
    int workerCount = 4;

    @Option(
            names = "--pin-workers",
            description =
                    "Gives each of Gangway's workers its own cores, and runs a close's clients beside the coordinators.")
    boolean pinsWorkers;

    @Option(
            names = "--hot-key-share",
            description = "The further share of a scripted close's fact rows that its most frequent key gets.")
    double hotKeyShare;

    @Option(names = "--base-port", description = "The lowest port of any system.")
    int basePort = 15_430;

    @Option(
            names = "--trino-preparation-cpus",
            description = "A wider CPU list, such as 0-31, that shortens Trino's load and warm-up.")
    @Nullable
    String trinoPreparationCpuList;

    @Option(names = "--baseline-checkout", description = "The checkout that the system BASELINE runs.")
    Path baselineCheckout = Path.of("../baseline");

    @Option(names = "--checkout", hidden = true, required = true)
    Path checkout = Path.of("");

    @Option(names = "--cache-directory", hidden = true, required = true)
    Path cacheDirectory = Path.of("");

    @Option(names = "--trino-installation", hidden = true, required = true)
    Path trinoInstallation = Path.of("");

    MonthEndClose generateMonthEnd() {
        return MonthEndClose.generate(new WorkloadSize(scale, workerCount), seed, clientCount);
    }

    List<TraceQuery> generateWarmUpTrace() {
        return MonthEndClose.generate(
                        new WorkloadSize(scale, workerCount), seed + 1, Math.min(clientCount, warmUpClientCount))
                .trace();
    }

    Dataset createMonthEndDataset() {
        return new Dataset(
                cacheDirectory.resolve("month-end-%s-%s".formatted(scale, seed)),
                generateMonthEnd().tables());
    }

    String formatMonthEndTitle(String subject) {
        return "%s, scale %s, %s clients".formatted(subject, Results.formatNumber(scale), clientCount)
                + (pinsWorkers ? ", %s pinned workers".formatted(workerCount) : "")
                + (hotKeyShare > 0 ? ", hot key share " + hotKeyShare : "");
    }

    List<TraceQuery> selectTemplates(List<TraceQuery> trace) {
        return trace.stream()
                .filter(query -> templateNames.matcher(query.templateName()).matches())
                .toList();
    }
}
