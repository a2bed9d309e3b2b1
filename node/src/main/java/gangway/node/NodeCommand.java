package gangway.node;

import static ch.qos.logback.classic.Level.convertAnSLF4JLevel;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import ch.qos.logback.classic.LoggerContext;
import gangway.columnar.DiskFiles;
import gangway.node.credentials.Credentials;
import gangway.node.logging.LogConfigurator;
import gangway.node.options.OptionDefaults;
import gangway.node.options.StartupException;
import gangway.transport.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs one node in the foreground. A role's main class extends it, declares its own picocli options, and calls
 * {@link #runMain}. Every option may also come from the environment or a file.
 */
@Command(sortOptions = false, showDefaultValues = true, usageHelpAutoWidth = true)
@SuppressWarnings("NullAway.Init") // picocli assigns the options.
public abstract class NodeCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

    @Option(names = "--data-directory", required = true, paramLabel = "DIRECTORY", description = "This node's files.")
    private Path dataDirectory;

    @Option(
            names = "--managers",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Every manager.")
    private List<NodeAddress> managers;

    @Option(names = "--name", paramLabel = "NAME", description = "A unique, stable node name. Default: ROLE-HOST-PORT.")
    private @Nullable String name;

    @Option(
            names = "--listen",
            paramLabel = "ADDRESS",
            defaultValue = "127.0.0.1",
            description = "The address to bind.")
    private InetAddress listenAddress;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The host at which other nodes reach this one. Default: the listen address.")
    private @Nullable String advertisedHost;

    @Option(names = "--port", paramLabel = "PORT", description = "The port for other nodes.")
    private int port;

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            description = "The output of \"gangway credentials create\". Required beyond loopback.")
    private @Nullable Path credentialsDirectory;

    @Option(
            names = "--log-file",
            paramLabel = "FILE",
            description = "Logs to this file, and rotates it. Default: standard error.")
    private @Nullable Path logFile;

    @Option(
            names = "--log-level",
            paramLabel = "LEVEL",
            defaultValue = "INFO",
            description = "ERROR, WARN, INFO or DEBUG.")
    private Level logLevel;

    @Option(
            names = OptionDefaults.CONFIG_OPTION,
            paramLabel = "FILE",
            description = "A file of option=value lines. GANGWAY_OPTION variables override it.")
    @Nullable
    Path configFile;

    @Option(names = "--help", usageHelp = true, description = "Shows this help.")
    boolean isHelpRequested;

    private final String role;
    private OptionDefaults defaults = new OptionDefaults(Map.of());

    protected NodeCommand(String role, int defaultPort) {
        this.role = role;
        port = defaultPort;
    }

    /** Starts the node, which is closed when the process is asked to terminate. */
    protected abstract AutoCloseable startNode(NodeConfig config) throws Exception;

    /** Parses {@code arguments} and runs the node until the process ends. */
    public final void runMain(String... arguments) {
        Thread.setDefaultUncaughtExceptionHandler(NodeCommand::handleUncaughtException);
        Runtime.getRuntime().exit(createCommandLine(System.getenv()).execute(arguments));
    }

    final CommandLine createCommandLine(Map<String, String> environment) {
        defaults = new OptionDefaults(environment);
        return configureCommandLine(new CommandLine(this))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setCommandName("gangway " + role)
                .setDefaultValueProvider(defaults);
    }

    /** Makes a command parse node addresses, and report an operator's mistake, an I/O error or a server's error in one line. */
    public static CommandLine configureCommandLine(CommandLine commandLine) {
        commandLine.registerConverter(NodeAddress.class, NodeAddress::parse);
        return commandLine.setExecutionExceptionHandler((exception, failedCommand, _) -> {
            Exception cause = exception instanceof UncheckedIOException unchecked ? unchecked.getCause() : exception;
            if (!(cause instanceof StartupException || cause instanceof IOException || cause instanceof SQLException)) {
                throw exception;
            }
            // The message of a FileSystemException may be only a path.
            String message = cause instanceof FileSystemException ? cause.toString() : exception.getMessage();
            failedCommand.getErr().println("gangway: " + message);
            return 1;
        });
    }

    final NodeConfig createConfig() {
        if (advertisedHost == null && listenAddress.isAnyLocalAddress()) {
            throw new StartupException("--advertise is required with --listen " + listenAddress.getHostAddress());
        }
        String host = requireNonNullElse(advertisedHost, listenAddress.getHostAddress());
        return new NodeConfig(
                requireNonNullElse(name, role + "-" + host + "-" + port),
                dataDirectory,
                List.copyOf(managers),
                listenAddress,
                host,
                port,
                credentialsDirectory == null ? null : Credentials.load(credentialsDirectory),
                defaults::collectProfileSettings);
    }

    @Override
    public final Integer call() throws Exception {
        NodeConfig config = createConfig();
        try (Closeable _ = openDataDirectory()) {
            configureLog();
            new ClusterVersionFile(dataDirectory).requireSupportedVersion();
            AutoCloseable node = startNode(config);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> closeNode(node), "shutdown"));
            LOG.info("Started {} on {}:{}", config.name(), config.advertisedHost(), port);
            Thread.currentThread().join();
        }
        return 0;
    }

    private Closeable openDataDirectory() {
        try {
            DiskFiles.createDirectories(
                    dataDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            return lockDataDirectory(dataDirectory);
        } catch (IOException exception) {
            throw new StartupException(
                    "cannot write to --data-directory %s: %s".formatted(dataDirectory, exception), exception);
        }
    }

    private void configureLog() {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.getLogger("gangway").setLevel(convertAnSLF4JLevel(logLevel));
        if (logFile != null) {
            LogConfigurator.redirectToFile(context, logFile, LogConfigurator.MAX_FILE_BYTES);
        }
    }

    /** Excludes other processes from a node's data directory until the result is closed. */
    public static Closeable lockDataDirectory(Path directory) throws IOException {
        FileChannel lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new StartupException("another process is using --data-directory " + directory);
        }
        return lockFile;
    }

    /** Logs {@code reason} and ends a node's process at once. The caller must be a platform thread. */
    public static void exitWithError(String reason) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, new StartupException(reason));
    }

    private static void closeNode(AutoCloseable node) {
        try {
            node.close();
        } catch (Exception exception) {
            LOG.error("Shutdown failed", exception);
        }
    }

    /** A node that has lost one of its service threads would look alive without working, so the process ends. */
    private static void handleUncaughtException(Thread thread, Throwable failure) {
        try {
            if (failure instanceof StartupException) {
                LOG.error("Exiting: {}", failure.getMessage());
            } else {
                LOG.error("Uncaught exception in {}", thread, failure);
            }
        } finally {
            if (!thread.isVirtual()) {
                Runtime.getRuntime().halt(1);
            }
        }
    }
}
