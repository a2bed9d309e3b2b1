package gangway.tests.upgrade;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import gangway.columnar.ClusterVersion;
import gangway.tests.fixture.GangwayCommand;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * Builds an installation that also supports the next cluster version, which has one change of each kind that an upgrade must gate.
 * It edits a few sources in memory, and replaces their classes in a copy of this build.
 */
public final class NextRelease {
    public static final int VERSION = ClusterVersion.SUPPORTED.newest() + 1;

    /** In the next version, ticket ids are this far apart. */
    static final int TICKET_ID_STEP = 1000;

    /** The changes of the next version. */
    public enum Change {
        MESSAGE,
        STORED_RECORD,
        LOG_RULE,
        PLAN,
        FUNCTION,
        HASH,
        PARTIAL_STATE,
        FILE
    }

    private final Map<Path, String> sourcesByPath = new LinkedHashMap<>();

    /** The version of the change that is being made. That of an ungated change is the first. */
    private int changeVersion;

    private NextRelease() {}

    /** Creates the installation in {@code home}, which must not exist. {@code ungatedChanges} take effect at once, by mistake. */
    public static Path buildInstallation(Path home, Change... ungatedChanges) throws IOException {
        NextRelease release = new NextRelease();
        release.replaceText(
                "columnar/ClusterVersion",
                "SUPPORTED = new Range\\((\\w+), \\w+\\)",
                "SUPPORTED = new Range($1, " + VERSION + ")");
        for (Change change : Change.values()) {
            release.changeVersion = List.of(ungatedChanges).contains(change) ? ClusterVersion.FIRST : VERSION;
            release.applyChange(change);
        }
        copyBuild(home);
        release.compileInto(home);
        return home;
    }

    private void applyChange(Change change) throws IOException {
        String isActive = "gangway.columnar.ClusterVersion.isActive(%s)".formatted(changeVersion);
        switch (change) {
            case MESSAGE -> {
                appendFlag("control/protocol/ManagerMessage", "Heartbeat", isActive);
                appendFlag("control/protocol/CoordinatorMessage", "EventBatch", isActive);
                appendFlag("control/protocol/CommandBatch", "CommandBatch", isActive);
            }
            case STORED_RECORD ->
                appendFlag("control/state/ClusterSnapshot", "ClusterSnapshot", "clusterVersion >= " + changeVersion);
            case LOG_RULE ->
                replaceText(
                        "control/state/TicketRegistry",
                        "\\+\\+lastTicketId",
                        "(lastTicketId += context.clusterVersion >= %s ? %s : 1)"
                                .formatted(changeVersion, TICKET_ID_STEP));
            case PLAN -> appendFlag("rpc/query/SharedPlan", "SharedPlan", isActive);
            case FUNCTION ->
                replaceText(
                        "expression/library/MathFunctions",
                        "void defineFunctions\\(FunctionLibrary library\\) \\{",
                        "$0 library.define(\"next_double(int8) int8\", row -> 2 * row.getLong(0)).sinceVersion(%s);"
                                .formatted(changeVersion));
            case HASH -> mirrorPartitions(isActive);
            case PARTIAL_STATE ->
                replaceText("engine/accumulator/FoldAccumulator", "final class FoldAccumulator [^{]*\\{", """
                    $0
                    @Override public Vector[] getStates(int startGroup, int count) {
                        Vector results = getResults(startGroup, count);
                        return new Vector[] {%s ? mapIntegers(results, count, value -> value + (1L << 40)) : results};
                    }
                    @Override public void addStates(int[] groups, Vector[] states, int rowCount) {
                        addValues(groups, new Vector[] {mapIntegers(states[0], rowCount, value -> (int) value)}, rowCount);
                    }
                    private Vector mapIntegers(Vector input, int count, java.util.function.LongUnaryOperator function) {
                        if (!type.equals(DataType.INTEGER)) return input;
                        var longs = (gangway.columnar.LongVector) input;
                        return new gangway.columnar.LongVector(
                                java.util.Arrays.stream(longs.values(), 0, count).map(function).toArray(), longs.nulls());
                    }""".formatted(
                                isActive));
            case FILE -> {
                replaceText(
                        "storage/SegmentFooter",
                        "trailer.writeInt\\(formatVersion\\)",
                        "trailer.writeInt(formatVersion + (%s ? 1 : 0))".formatted(isActive));
                replaceText("storage/SegmentFooter", "formatVersion > FORMAT_VERSION", "$0 + 1");
            }
        }
    }

    /** The next version numbers the partitions of an exchange from the other end, and the task's assignment says so. */
    private void mirrorPartitions(String isActive) throws IOException {
        appendFlag("plan/Partitioning", "Hash", "false");
        replaceText("rpc/query/TaskAssignment", "public record TaskAssignment\\([^{]*\\{", """
                $0
                public TaskAssignment {
                    if (%s && partitioning instanceof Partitioning.Hash hash && !hash.isNext()) {
                        int[] workers = hash.workerByPartition().clone();
                        com.google.common.primitives.Ints.reverse(workers);
                        partitioning = new Partitioning.Hash(hash.keyColumns(), workers, hash.hotKeys(), true);
                    }
                }""".formatted(isActive));
        replaceText(
                "engine/operator/OutputOperator", "case Partitioning.Hash hash -> hash.workerByPartition\\(\\);", """
                case Partitioning.Hash hash -> {
                    int[] workers = hash.workerByPartition().clone();
                    if (hash.isNext()) com.google.common.primitives.Ints.reverse(workers);
                    yield workers;
                }""");
    }

    /** Appends the component {@code isNext} to a record, and a constructor of the earlier signature that sets it to {@code value}. */
    private void appendFlag(String file, String recordName, String value) throws IOException {
        String pattern = "(record %s\\()([^{]*)(\\)[^{)]*\\{)".formatted(recordName);
        Matcher header = Pattern.compile(pattern).matcher(readSource(file));
        checkState(header.find(), "%s has no record %s", file, recordName);
        String names = Pattern.compile("(\\w+)\\s*(,|$)")
                .matcher(header.group(2).replaceAll("<[^<>]*(<[^<>]*>[^<>]*)*>", ""))
                .results()
                .map(name -> name.group(1))
                .collect(Collectors.joining(", "));
        String parameters = header.group(2).replaceAll("@SinceVersion\\(\\d+\\)", "");
        replaceText(
                file,
                pattern,
                "$1$2, @gangway.columnar.SinceVersion(%s) boolean isNext$3 public %s(%s) { this(%s, %s); }"
                        .formatted(changeVersion, recordName, parameters, names, value));
    }

    /** {@code file} is a class name below {@code gangway}, whose first directory is its module. */
    private static Path findSource(String file) {
        return GangwayCommand.HOME.resolve(
                file.substring(0, file.indexOf('/')), "src/main/java/gangway", file + ".java");
    }

    private String readSource(String file) throws IOException {
        Path path = findSource(file);
        return sourcesByPath.containsKey(path) ? sourcesByPath.get(path) : Files.readString(path);
    }

    private void replaceText(String file, String pattern, String replacement) throws IOException {
        Matcher matcher = Pattern.compile(pattern).matcher(readSource(file));
        checkState(matcher.find(), "%s no longer matches %s; adapt the edit in NextRelease", file, pattern);
        sourcesByPath.put(findSource(file), matcher.replaceFirst(replacement));
    }

    private static void copyBuild(Path home) throws IOException {
        Path libraries = Files.createDirectories(home.resolve("lib"));
        Files.createSymbolicLink(home.resolve("conf"), GangwayCommand.HOME.resolve("conf"));
        for (Path script : MoreFiles.listFiles(GangwayCommand.HOME.resolve("bin"))) {
            Files.copy(
                    script,
                    Files.createDirectories(home.resolve("bin")).resolve(script.getFileName()),
                    StandardCopyOption.COPY_ATTRIBUTES);
        }
        for (Path jar : MoreFiles.listFiles(GangwayCommand.HOME.resolve("cli/target/lib"))) {
            if (jar.getFileName().toString().startsWith("gangway-")) {
                Files.copy(jar, libraries.resolve(jar.getFileName()));
            } else {
                Files.createSymbolicLink(libraries.resolve(jar.getFileName()), jar);
            }
        }
    }

    private void compileInto(Path home) throws IOException {
        Path classes = home.resolve("classes");
        List<Path> jars = MoreFiles.listFiles(home.resolve("lib"));
        List<String> arguments = new ArrayList<>(List.of(
                "-proc:none",
                "-nowarn",
                "--add-modules=jdk.incubator.vector",
                "-d",
                classes.toString(),
                "-cp",
                Joiner.on(':').join(jars)));
        for (Map.Entry<Path, String> source : sourcesByPath.entrySet()) {
            Path copy = Files.createDirectories(home.resolve("sources"))
                    .resolve(source.getKey().getFileName());
            arguments.add(Files.writeString(copy, source.getValue()).toString());
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        int status = ToolProvider.getSystemJavaCompiler().run(null, output, output, arguments.toArray(String[]::new));
        checkState(status == 0, "the edited sources do not compile:\n%s", output);
        for (Path module : MoreFiles.listFiles(classes.resolve("gangway"))) {
            String prefix = "gangway-" + module.getFileName() + "-";
            try (FileSystem jar = FileSystems.newFileSystem(
                    Iterables.find(jars, path -> path.getFileName().toString().startsWith(prefix)))) {
                for (Path file :
                        Iterables.filter(MoreFiles.fileTraverser().breadthFirst(module), Files::isRegularFile)) {
                    Files.copy(
                            file,
                            jar.getPath(classes.relativize(file).toString()),
                            StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }
}
