package gangway.node.credentials;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link SSLContext} that follows its files. A new connection checks them if the last check is a second old. Open connections keep their
 * keys, and invalid files leave the previous context in use. Thread-safe.
 */
public final class ReloadingContext extends SSLContextSpi {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingContext.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Builds a context from the contents of the files, in their order. */
    public interface Loader {
        SSLContext loadContext(List<byte[]> contents) throws IOException, GeneralSecurityException;
    }

    private final List<Path> files;
    private final Loader loader;
    private final Lock checkLock = new ReentrantLock();
    private volatile SSLContext current;
    private long checkedAtNanos = System.nanoTime();

    /** The day is included, because a certificate's expiry changes what a loader selects. */
    private List<Object> loadedVersion;

    private @Nullable String reportedFailure;

    private ReloadingContext(List<Path> files, Loader loader) throws IOException, GeneralSecurityException {
        this.files = files;
        this.loader = loader;
        List<byte[]> contents = readFiles(files);
        current = loader.loadContext(contents);
        loadedVersion = describeVersion(contents);
    }

    /** Throws if the files are invalid now. */
    public static SSLContext create(List<Path> files, Loader loader) throws IOException, GeneralSecurityException {
        ReloadingContext delegate = new ReloadingContext(files, loader);
        return new SSLContext(delegate, delegate.current.getProvider(), delegate.current.getProtocol()) {};
    }

    /** Returns a fixed context that presents {@code chain}, and trusts {@code authorities}. */
    public static SSLContext createFixed(
            PrivateKey key, Certificate[] chain, Collection<? extends Certificate> authorities)
            throws IOException, GeneralSecurityException {
        char[] password = Credentials.KEY_STORE_PASSWORD.toCharArray();
        KeyStore keyStore = createEmptyStore();
        keyStore.setKeyEntry("own", key, password, chain);
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
        keyManagers.init(keyStore, password);
        KeyStore trustStore = createEmptyStore();
        for (Certificate authority : authorities) {
            trustStore.setCertificateEntry("authority-" + trustStore.size(), authority);
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        return context;
    }

    /** Unlike PKCS #12, this format encrypts a key with one hash, which keeps it out of a node's start-up time. */
    private static KeyStore createEmptyStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static List<byte[]> readFiles(List<Path> files) throws IOException {
        List<byte[]> contents = new ArrayList<>();
        for (Path file : files) {
            contents.add(Files.readAllBytes(file));
        }
        return contents;
    }

    private static List<Object> describeVersion(List<byte[]> contents) {
        return List.of(
                LocalDate.now(ZoneOffset.UTC),
                contents.stream().map(ByteBuffer::wrap).toList());
    }

    private SSLContext getCurrent() {
        if (checkLock.tryLock()) {
            try {
                if (System.nanoTime() - checkedAtNanos >= CHECK_INTERVAL.toNanos()) {
                    checkedAtNanos = System.nanoTime();
                    reloadIfChanged();
                }
            } finally {
                checkLock.unlock();
            }
        }
        return current;
    }

    private void reloadIfChanged() {
        try {
            List<byte[]> contents = readFiles(files);
            List<Object> version = describeVersion(contents);
            if (!version.equals(loadedVersion)) {
                current = loader.loadContext(contents);
                if (!version.getLast().equals(loadedVersion.getLast())) {
                    LOG.info("Reloaded {}", files);
                }
                loadedVersion = version;
            }
            reportedFailure = null;
        } catch (IOException | GeneralSecurityException | RuntimeException exception) {
            if (!exception.toString().equals(reportedFailure)) {
                reportedFailure = exception.toString();
                LOG.error("Keeping the previous contents of {}: {}", files, reportedFailure);
            }
        }
    }

    @Override
    protected void engineInit(KeyManager[] keyManagers, TrustManager[] trustManagers, SecureRandom random) {
        throw new UnsupportedOperationException("the context is initialized from " + files);
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
        return getCurrent().getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
        return getCurrent().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
        return getCurrent().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
        return getCurrent().createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
        return current.getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
        return current.getClientSessionContext();
    }
}
