package gangway.node.credentials;

import static gangway.node.credentials.Credentials.ADMIN_PASSWORD_FILE;
import static gangway.node.credentials.Credentials.AUTHORITY_FILE;
import static gangway.node.credentials.Credentials.KEY_STORE_FILE;
import static gangway.node.credentials.Credentials.KEY_STORE_PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.net.InetAddresses;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Writes the files of {@link Credentials} with the JDK's {@code keytool}. The authority's key is not kept. */
public final class CredentialsGenerator {
    private static final String AUTHORITY_ALIAS = "authority";
    private static final String VALIDITY_DAYS = "3650";

    /** Apple's clients refuse a certificate of more than 825 days. */
    private static final String SERVER_VALIDITY_DAYS = "824";

    private static final int PASSWORD_BYTES = 16;

    private CredentialsGenerator() {}

    /** Creates credentials whose node certificate names {@code hosts}. It never overwrites a file. */
    public static void generateCredentials(Path directory, List<String> hosts)
            throws IOException, GeneralSecurityException {
        for (String fileName : List.of(AUTHORITY_FILE, KEY_STORE_FILE, ADMIN_PASSWORD_FILE)) {
            if (Files.exists(directory.resolve(fileName))) {
                throw new StartupException(directory.resolve(fileName) + " already exists");
            }
        }
        String alternativeNames = hosts.stream()
                .map(host -> (InetAddresses.isInetAddress(host) ? "ip:" : "dns:") + host)
                .collect(joining(","));
        Path workDirectory = Files.createTempDirectory(Files.createDirectories(directory), "keys");
        Path workStore = workDirectory.resolve(KEY_STORE_FILE);
        try {
            generateKeyPair(
                    workStore,
                    AUTHORITY_ALIAS,
                    VALIDITY_DAYS,
                    "-ext",
                    "bc:critical",
                    "-ext",
                    "ku:critical=keyCertSign");
            generateSignedKeyPair(
                    workStore, Credentials.NODE_ALIAS, VALIDITY_DAYS, alternativeNames, "serverAuth,clientAuth");
            generateSignedKeyPair(
                    workStore, Credentials.SERVER_ALIAS, SERVER_VALIDITY_DAYS, alternativeNames, "serverAuth");
            runKeytool(
                    workStore,
                    List.of(
                            "-exportcert",
                            "-rfc",
                            "-alias",
                            AUTHORITY_ALIAS,
                            "-file",
                            directory.resolve(AUTHORITY_FILE).toString()));

            KeyStore keyStore = KeyStore.getInstance(workStore.toFile(), KEY_STORE_PASSWORD.toCharArray());
            keyStore.deleteEntry(AUTHORITY_ALIAS);
            try (OutputStream output = Files.newOutputStream(createPrivateFile(directory.resolve(KEY_STORE_FILE)))) {
                keyStore.store(output, KEY_STORE_PASSWORD.toCharArray());
            }
        } finally {
            Files.deleteIfExists(workStore);
            Files.delete(workDirectory);
        }
        byte[] password = new byte[PASSWORD_BYTES];
        new SecureRandom().nextBytes(password);
        Files.writeString(
                createPrivateFile(directory.resolve(ADMIN_PASSWORD_FILE)),
                HexFormat.of().formatHex(password) + "\n");
    }

    private static Path createPrivateFile(Path file) throws IOException {
        return Files.createFile(
                file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static void generateSignedKeyPair(
            Path keyStore, String alias, String validityDays, String alternativeNames, String usages)
            throws IOException {
        generateKeyPair(
                keyStore,
                alias,
                validityDays,
                "-signer",
                AUTHORITY_ALIAS,
                "-ext",
                "san=" + alternativeNames,
                "-ext",
                "eku=" + usages);
    }

    /** The certificate is valid from a day ago, which tolerates clock skew between machines. */
    private static void generateKeyPair(Path keyStore, String alias, String validityDays, String... options)
            throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("-genkeypair", "-alias", alias, "-dname", "CN=Gangway " + alias));
        arguments.addAll(
                List.of("-keyalg", "EC", "-groupname", "secp256r1", "-startdate", "-1d", "-validity", validityDays));
        arguments.addAll(List.of(options));
        runKeytool(keyStore, arguments);
    }

    private static void runKeytool(Path keyStore, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(arguments);
        command.addFirst(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-keystore", keyStore.toString(), "-storepass", KEY_STORE_PASSWORD));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new StartupException("cannot create a certificate: " + output.strip());
        }
    }
}
