package gangway.node.credentials;

import gangway.node.options.StartupException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * The contents of a credentials directory.
 *
 * @param sslContext presents the node certificate, and trusts only the cluster's certificate authority
 * @param clusterSecret a value that is equal on all nodes and unknown to clients
 */
public record Credentials(Path directory, SSLContext sslContext, byte[] clusterSecret) {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String KEY_STORE_FILE = "node.p12";
    public static final String ADMIN_PASSWORD_FILE = "admin-password";

    /** PKCS #12 requires a password. It is no secret: file permissions protect the key. */
    public static final String KEY_STORE_PASSWORD = "gangway";

    public static Credentials load(Path directory) {
        try (InputStream authority = Files.newInputStream(directory.resolve(AUTHORITY_FILE))) {
            byte[] keyStoreBytes = Files.readAllBytes(directory.resolve(KEY_STORE_FILE));
            KeyStore keyStore = KeyStore.getInstance("PKCS12");
            keyStore.load(new ByteArrayInputStream(keyStoreBytes), KEY_STORE_PASSWORD.toCharArray());
            KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
            keyManagers.init(keyStore, KEY_STORE_PASSWORD.toCharArray());

            KeyStore trustStore = KeyStore.getInstance("PKCS12");
            trustStore.load(null, null);
            trustStore.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(authority));
            TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
            trustManagers.init(trustStore);

            SSLContext sslContext = SSLContext.getInstance("TLSv1.3");
            sslContext.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
            return new Credentials(
                    directory, sslContext, MessageDigest.getInstance("SHA-256").digest(keyStoreBytes));
        } catch (IOException | GeneralSecurityException exception) {
            throw new StartupException("cannot load --credentials %s: %s".formatted(directory, exception), exception);
        }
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
