package gangway.node.credentials;

import com.google.common.collect.Iterables;
import gangway.node.options.StartupException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;

/**
 * The contents of a credentials directory.
 *
 * @param sslContext presents the node certificate, and trusts only the authorities in {@code ca.crt}. It follows both files.
 * @param clusterSecret a value that is equal on all nodes and unknown to clients
 */
public record Credentials(Path directory, SSLContext sslContext, byte[] clusterSecret) {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String KEY_STORE_FILE = "node.p12";
    public static final String ADMIN_PASSWORD_FILE = "admin-password";

    /** PKCS #12 requires a password. It is no secret: file permissions protect the key. */
    public static final String KEY_STORE_PASSWORD = "gangway";

    static final String NODE_ALIAS = "node";

    /** A certificate for the client ports, with a validity that Apple's clients accept. Release 0.5.0 created none. */
    static final String SERVER_ALIAS = "server";

    /** The context is loaded again each day, so a certificate must last until the next. */
    private static final Duration MIN_REMAINING_VALIDITY = Duration.ofDays(2);

    public static Credentials load(Path directory) {
        try {
            return new Credentials(
                    directory,
                    loadContext(directory, /* servesClients= */ false),
                    MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(directory.resolve(KEY_STORE_FILE))));
        } catch (IOException | GeneralSecurityException exception) {
            throw new StartupException("cannot load --credentials %s: %s".formatted(directory, exception), exception);
        }
    }

    /** Returns the context of the client ports. Once the server certificate has expired, it presents the node certificate. */
    public SSLContext loadServerContext() throws IOException, GeneralSecurityException {
        return loadContext(directory, /* servesClients= */ true);
    }

    private static SSLContext loadContext(Path directory, boolean servesClients)
            throws IOException, GeneralSecurityException {
        return ReloadingContext.create(
                List.of(directory.resolve(AUTHORITY_FILE), directory.resolve(KEY_STORE_FILE)), contents -> {
                    var authorities = CertificateFactory.getInstance("X.509")
                            .generateCertificates(new ByteArrayInputStream(contents.getFirst()));
                    KeyStore keyStore = KeyStore.getInstance("PKCS12");
                    keyStore.load(new ByteArrayInputStream(contents.getLast()), KEY_STORE_PASSWORD.toCharArray());
                    boolean usesServerEntry = servesClients
                            && keyStore.getCertificate(SERVER_ALIAS) instanceof X509Certificate certificate
                            && certificate
                                    .getNotAfter()
                                    .toInstant()
                                    .isAfter(Instant.now().plus(MIN_REMAINING_VALIDITY));
                    if (!(keyStore.getEntry(
                                    usesServerEntry ? SERVER_ALIAS : NODE_ALIAS,
                                    new KeyStore.PasswordProtection(KEY_STORE_PASSWORD.toCharArray()))
                            instanceof KeyStore.PrivateKeyEntry entry)) {
                        throw new KeyStoreException("%s has no key named \"%s\"".formatted(KEY_STORE_FILE, NODE_ALIAS));
                    }
                    // During a rotation, files in the wrong order would cut this node off from all others.
                    if (!authorities.contains(Iterables.getLast(List.of(entry.getCertificateChain())))) {
                        throw new CertificateException(
                                "%s lacks the authority that signed %s".formatted(AUTHORITY_FILE, KEY_STORE_FILE));
                    }
                    return ReloadingContext.createFixed(
                            entry.getPrivateKey(), entry.getCertificateChain(), authorities);
                });
    }

    /** Returns the password that user {@code admin} has until it is changed. Workers do not need the file. */
    public String readInitialAdminPassword() {
        try {
            String password =
                    Files.readString(directory.resolve(ADMIN_PASSWORD_FILE)).strip();
            if (password.isEmpty()) {
                throw new StartupException(directory.resolve(ADMIN_PASSWORD_FILE) + " is empty");
            }
            return password;
        } catch (IOException exception) {
            throw new StartupException("cannot read the initial admin password: " + exception, exception);
        }
    }
}
