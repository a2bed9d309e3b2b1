package gangway.tests.client;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import gangway.node.credentials.Credentials;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PostgresServer;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces certificates under running nodes. {@code openssl} writes the company's files, as it does for users. */
final class CertificateTest {
    @TempDir
    Path directory;

    @Test
    void bothClientPortsFollowTheCompanysFiles() throws Exception {
        runOpenssl("req -x509 -newkey rsa:2048 -nodes -keyout root.key -out root.crt -subj /CN=root");
        runOpenssl(
                "req -x509 -newkey rsa:2048 -nodes -keyout issuer.key -out issuer.crt -subj /CN=issuer -CA root.crt -CAkey root.key");
        issueCertificate("first", "genrsa -traditional");
        installFile("first.crt", "server.crt");
        installFile("first.key", "server.key");
        try (SecureCluster cluster = new SecureCluster(directory)) {
            // The fixture verifies the server against this file.
            appendFile(
                    directory.resolve("root.crt"),
                    cluster.credentials.directory().resolve(Credentials.AUTHORITY_FILE));
            SqlClient session = cluster.startNodes(
                    "--tls-certificate", directory.resolve("server.crt"), "--tls-key", directory.resolve("server.key"));
            assertSubject(cluster, "CN=first");

            issueCertificate("second", "ecparam -genkey -name secp384r1");
            installFile("second.crt", "server.crt");
            waitUntilAsserted(() -> {
                assertSubject(cluster, "CN=first");
                assertThat(directory.resolve("coordinator.log"))
                        .content()
                        .contains("--tls-key is not the key of the first certificate");
            });
            installFile("second.key", "server.key");
            waitUntilAsserted(() -> assertSubject(cluster, "CN=second"));

            runOpenssl("req -x509 -key second.key -out server.crt -subj /CN=expired -CA issuer.crt -CAkey issuer.key"
                    + " -not_before 20200101000000Z -not_after 20210101000000Z");
            waitUntilAsserted(() -> {
                assertSubject(cluster, "CN=second");
                assertThat(directory.resolve("coordinator.log")).content().contains("CN=expired is valid only from");
            });

            // One file with Windows line ends holds everything.
            issueCertificate("third", "genpkey -algorithm RSA");
            String bundle =
                    Files.readString(directory.resolve("third.key")) + Files.readString(directory.resolve("third.crt"));
            for (String name : List.of("server.crt", "server.key")) {
                Files.writeString(directory.resolve(name), "\uFEFF" + bundle.replace("\n", "\r\n"));
            }
            waitUntilAsserted(() -> assertSubject(cluster, "CN=third"));
            session.assertRows("SELECT 1", "1");
            assertThat(runPsql(cluster, directory.resolve("root.crt")).requireSuccess())
                    .isEqualTo("1\n");
        }
    }

    @Test
    void refusesUnusableFilesAtTheStart() throws Exception {
        runOpenssl(
                "req -x509 -newkey rsa:2048 -passout pass:secret -keyout encrypted.key -out server.crt -subj /CN=server");
        Path certificate = directory.resolve("server.crt");
        try (SecureCluster cluster = new SecureCluster(directory)) {
            Map<String, List<Object>> optionsByMessage = ImmutableMap.of(
                    "must be given together", List.of("--tls-certificate", certificate),
                    "--tls-key is encrypted",
                            List.of("--tls-certificate", certificate, "--tls-key", directory.resolve("encrypted.key")),
                    "--tls-key has no PEM private key",
                            List.of("--tls-certificate", certificate, "--tls-key", certificate),
                    "missing.key",
                            List.of("--tls-certificate", certificate, "--tls-key", directory.resolve("missing.key")));
            int portOffset = 10;
            for (Map.Entry<String, List<Object>> entry : optionsByMessage.entrySet()) {
                Files.createDirectories(directory.resolve("coordinator"));
                assertThat(cluster.startNode(
                                        "coordinator",
                                        ++portOffset,
                                        entry.getValue().toArray())
                                .waitFor())
                        .isOne();
                assertThat(directory.resolve("coordinator" + portOffset + ".log"))
                        .content()
                        .contains(entry.getKey());
            }
        }
    }

    @Test
    void rotatesTheAuthorityAndKeysWithoutARestart() throws Exception {
        Path next = directory.resolve("next");
        GangwayCommand.runGangway("credentials", "create", "--directory", next).requireSuccess();
        try (SecureCluster cluster = new SecureCluster(directory)) {
            Path current = cluster.credentials.directory();
            Path previous = Files.createDirectory(directory.resolve("previous"));
            for (String name : List.of(Credentials.AUTHORITY_FILE, Credentials.KEY_STORE_FILE)) {
                Files.copy(current.resolve(name), previous.resolve(name));
            }
            SqlClient session = cluster.startNodes();
            session.execute("CREATE TABLE lanes AS SELECT 1 AS id");
            X509Certificate firstCertificate = readHttpCertificate(cluster);
            assertThat(Duration.between(
                            firstCertificate.getNotBefore().toInstant(),
                            firstCertificate.getNotAfter().toInstant()))
                    .isLessThan(Duration.ofDays(825));

            // The wrong order changes nothing.
            installFile("next/node.p12", "credentials/node.p12");
            waitUntilAsserted(() -> {
                assertThat(readHttpCertificate(cluster)).isEqualTo(firstCertificate);
                assertThat(directory.resolve("coordinator.log"))
                        .content()
                        .contains("ca.crt lacks the authority that signed node.p12");
            });

            appendFile(next.resolve(Credentials.AUTHORITY_FILE), current.resolve(Credentials.AUTHORITY_FILE));
            waitUntilAsserted(() -> assertThat(readHttpCertificate(cluster)).isNotEqualTo(firstCertificate));
            runPsql(cluster, current.resolve(Credentials.AUTHORITY_FILE)).requireSuccess();
            // This worker has trusted the new authority, but still has the old key.
            appendFile(next.resolve(Credentials.AUTHORITY_FILE), previous.resolve(Credentials.AUTHORITY_FILE));
            cluster.startNode(previous, "worker", 5);
            session.waitForRows("SELECT count(*) FROM gangway.nodes WHERE role = 'worker' AND state = 'live'", "2");
            // Its replicas come from the worker with the new key.
            session.waitForRows(
                    "SELECT count(DISTINCT worker) FROM gangway.shards WHERE table_name = 'lanes' AND state = 'in_sync'",
                    "2");

            installFile("next/ca.crt", "credentials/ca.crt");
            cluster.startNode(next, "worker", 6);
            session.waitForRows("SELECT count(*) FROM gangway.nodes WHERE role = 'worker' AND state = 'live'", "3");
            SSLContext previousContext = Credentials.load(previous).sslContext();
            waitUntilAsserted(() -> assertThatIOException().isThrownBy(() -> readNodePort(previousContext, cluster)));
            readNodePort(Credentials.load(next).sslContext(), cluster);
        }
    }

    /** The manager's first frame shows that it has accepted the client's certificate. */
    private static void readNodePort(SSLContext context, SecureCluster cluster) throws IOException {
        try (Socket socket = context.getSocketFactory().createSocket("127.0.0.1", cluster.ports.getBasePort() + 2)) {
            new DataInputStream(socket.getInputStream()).readInt();
        }
    }

    private void issueCertificate(String name, String keyCommand) throws IOException {
        runOpenssl("%s -out %s.key".formatted(keyCommand, name));
        runOpenssl("req -x509 -sha384 -key %1$s.key -out %1$s.crt -subj /CN=%1$s -CA issuer.crt -CAkey issuer.key"
                        .formatted(name)
                + " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false");
        appendFile(directory.resolve("issuer.crt"), directory.resolve(name + ".crt"));
    }

    private void runOpenssl(String arguments) {
        GangwayCommand.runProcess(new ProcessBuilder(Lists.asList(
                                PostgresServer.findProgramDirectory()
                                        .resolve("openssl")
                                        .toString(),
                                arguments.split(" ", -1)))
                        .directory(directory.toFile()))
                .requireSuccess();
    }

    private void installFile(String source, String target) throws IOException {
        Files.copy(directory.resolve(source), directory.resolve(target), StandardCopyOption.REPLACE_EXISTING);
    }

    private static void appendFile(Path source, Path target) throws IOException {
        Files.write(target, Files.readAllBytes(source), StandardOpenOption.APPEND);
    }

    private static void assertSubject(SecureCluster cluster, String expectedSubject) throws Exception {
        assertThat(readHttpCertificate(cluster).getSubjectX500Principal()).hasToString(expectedSubject);
        try (WireClient client = new WireClient(cluster.ports.getBasePort())) {
            X509Certificate certificate = (X509Certificate) client.startTls(cluster.credentials.sslContext())
                    .getSession()
                    .getPeerCertificates()[0];
            assertThat(certificate.getSubjectX500Principal()).hasToString(expectedSubject);
        }
    }

    private static X509Certificate readHttpCertificate(SecureCluster cluster) throws Exception {
        HttpResponse<String> response = cluster.sendRequest(
                SecureCluster.formatBasicAuthorization("admin", cluster.credentials.readInitialAdminPassword()),
                "GET",
                "/health",
                "");
        return (X509Certificate) response.sslSession().orElseThrow().getPeerCertificates()[0];
    }

    /** libpq checks the chain and the host, and binds the login to the certificate. */
    private static GangwayCommand.Result runPsql(SecureCluster cluster, Path authorityFile) {
        String url =
                "postgresql://admin:%s@127.0.0.1:%s/gangway?sslmode=verify-full&channel_binding=require&sslrootcert=%s"
                        .formatted(
                                cluster.credentials.readInitialAdminPassword(),
                                cluster.ports.getBasePort(),
                                authorityFile);
        return GangwayCommand.runProcess(new ProcessBuilder(
                PostgresServer.findProgramDirectory().resolve("psql").toString(), "-XAtc", "SELECT 1", url));
    }
}
