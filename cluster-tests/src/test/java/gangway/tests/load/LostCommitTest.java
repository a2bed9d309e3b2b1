package gangway.tests.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code gangway load} and {@code gangway restore} through a proxy that breaks the connection at the commit. */
class LostCommitTest {
    private enum Loss {
        REQUEST,
        REPLY,
        REPLY_AND_SERVER
    }

    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void createCharges() throws IOException, SQLException {
        cluster.executeSql("DROP TABLE IF EXISTS charges", "CREATE TABLE charges (n integer)");
        Files.writeString(directory.resolve("charges.csv"), "n\n1\n2\n");
    }

    @Test
    void loadSucceedsIfOnlyTheReplyIsLost() throws Exception {
        assertThat(runLoad(Loss.REPLY).requireSuccess()).contains("The commit got no answer", "Loaded 2 rows");
        assertThat(cluster.queryRows("SELECT count(*) FROM charges")).containsExactly("2");
    }

    @Test
    void loadSaysThatNothingWasStoredIfTheRequestIsLost() throws Exception {
        GangwayCommand.Result result = runLoad(Loss.REQUEST);

        assertThat(result.exitStatus()).isOne();
        assertThat(result.output()).contains("nothing was stored");
        assertThat(cluster.queryRows("SELECT count(*) FROM charges")).containsExactly("0");
    }

    @Test
    void loadNamesTheStatementThatFindsAnUnknownOutcome() throws Exception {
        GangwayCommand.Result result = runLoad(Loss.REPLY_AND_SERVER);

        assertThat(result.exitStatus()).isOne();
        assertThat(result.output()).contains("the outcome of the commit is unknown");
        String probeSql = result.output().substring(result.output().indexOf("SET gangway.request_id"));
        assertThatThrownBy(() -> cluster.executeSql(probeSql)).hasMessageContaining("has already committed");
    }

    @Test
    void restoreSucceedsIfOnlyTheReplyIsLost() throws Exception {
        cluster.executeSql("INSERT INTO charges VALUES (7)");
        Path backups = directory.resolve("backups");
        GangwayCommand.runGangway("backup", "--url", formatUrl(getSqlPort()), "--directory", backups)
                .requireSuccess();

        String output = runThroughProxy(
                        Loss.REPLY, "restore", "--directory", backups, "--table", "public.charges", "--as", "restored")
                .requireSuccess();

        assertThat(output).contains("The commit got no answer");
        assertThat(cluster.queryRows("TABLE restored")).containsExactly("7");
    }

    private GangwayCommand.Result runLoad(Loss loss) throws IOException {
        return runThroughProxy(loss, "load", "--table", "charges", directory.resolve("charges.csv"));
    }

    private static GangwayCommand.Result runThroughProxy(Loss loss, Object... arguments) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> acceptConnections(listener, loss));
            List<Object> command = new ArrayList<>(List.of(arguments));
            command.addAll(List.of("--url", formatUrl(listener.getLocalPort())));
            return GangwayCommand.runGangway(command.toArray());
        }
    }

    private static void acceptConnections(ServerSocket listener, Loss loss) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), getSqlPort());
                AtomicBoolean hasRequestId = new AtomicBoolean();
                Thread.startVirtualThread(() -> forwardBytes(client, server, loss == Loss.REQUEST, hasRequestId));
                Thread.startVirtualThread(() -> forwardBytes(server, client, loss != Loss.REQUEST, hasRequestId));
                if (loss == Loss.REPLY_AND_SERVER) {
                    listener.close();
                }
            }
        } catch (IOException _) {
            // The listener is closed.
        }
    }

    /** Only the commit that publishes the rows has a request id. A restore commits its temporary table before it. */
    private static void forwardBytes(Socket source, Socket target, boolean stopsAtCommit, AtomicBoolean hasRequestId) {
        try (source;
                target) {
            byte[] buffer = new byte[65_536];
            int length = source.getInputStream().read(buffer);
            while (length >= 0) {
                String text = new String(buffer, 0, length, ISO_8859_1);
                if (text.contains("SET gangway.request_id")) {
                    hasRequestId.set(true);
                }
                if (stopsAtCommit && hasRequestId.get() && text.contains("COMMIT\0")) {
                    return;
                }
                target.getOutputStream().write(buffer, 0, length);
                length = source.getInputStream().read(buffer);
            }
        } catch (IOException _) {
            // The other direction has closed both sockets.
        }
    }

    private static int getSqlPort() {
        return cluster.getNode("coordinator-0").sqlPort();
    }

    private static String formatUrl(int port) {
        return "postgresql://admin@127.0.0.1:%s/gangway".formatted(port);
    }
}
