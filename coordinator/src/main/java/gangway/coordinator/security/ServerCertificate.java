package gangway.coordinator.security;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import gangway.node.credentials.Credentials;
import gangway.node.credentials.ReloadingContext;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.util.encoders.DecoderException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options that select the certificate of the client ports. */
public final class ServerCertificate {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCertificate.class);
    private static final ImmutableMap<String, String> SIGNATURES_BY_KEY_ALGORITHM =
            ImmutableMap.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "A PEM certificate and its chain for the client ports, reloaded when it changes.")
    @Nullable
    Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "That certificate's unencrypted PEM key.")
    @Nullable
    Path keyFile;

    private volatile boolean hasContext;

    /** Returns null if the client ports use no TLS. */
    public @Nullable SSLContext loadContext(@Nullable Credentials credentials) {
        if ((certificateFile == null) != (keyFile == null)) {
            throw new StartupException("--tls-certificate and --tls-key must be given together");
        }
        if (credentials == null) {
            if (certificateFile != null) {
                throw new StartupException(
                        "--tls-certificate requires --credentials, without which no client needs a password");
            }
            return null;
        }
        try {
            return certificateFile == null || keyFile == null
                    ? credentials.loadServerContext()
                    : ReloadingContext.create(
                            List.of(certificateFile, keyFile),
                            contents -> parseFiles(contents.getFirst(), contents.getLast()));
        } catch (IOException | GeneralSecurityException exception) {
            throw new StartupException("cannot load the certificate of the client ports: " + exception, exception);
        }
    }

    private SSLContext parseFiles(byte[] certificateBytes, byte[] keyBytes)
            throws IOException, GeneralSecurityException {
        List<X509Certificate> chain = new ArrayList<>();
        for (X509CertificateHolder holder : Iterables.filter(parsePem(certificateBytes), X509CertificateHolder.class)) {
            chain.add(new JcaX509CertificateConverter().getCertificate(holder));
        }
        if (chain.isEmpty()) {
            throw new CertificateException("--tls-certificate has no PEM certificate");
        }
        PrivateKey key = parseKey(keyBytes);
        // The two files are not replaced at one instant.
        if (!isKeyOf(key, chain.getFirst())) {
            throw new CertificateException("--tls-key is not the key of the first certificate in --tls-certificate, "
                    + chain.getFirst().getSubjectX500Principal());
        }
        checkValidity(chain.getFirst());
        hasContext = true;
        return ReloadingContext.createFixed(key, chain.toArray(X509Certificate[]::new), List.of());
    }

    /** At the start it only warns, because a refusal would also lock out the clients that do not verify the certificate. */
    private void checkValidity(X509Certificate certificate) throws CertificateException {
        try {
            certificate.checkValidity();
        } catch (CertificateExpiredException | CertificateNotYetValidException exception) {
            String message = "--tls-certificate %s is valid only from %s to %s"
                    .formatted(
                            certificate.getSubjectX500Principal(),
                            certificate.getNotBefore().toInstant(),
                            certificate.getNotAfter().toInstant());
            if (hasContext) {
                throw new CertificateException(message, exception);
            }
            LOG.warn("{}", message);
        }
    }

    private static PrivateKey parseKey(byte[] bytes) throws IOException, GeneralSecurityException {
        JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
        for (Object object : parsePem(bytes)) {
            switch (object) {
                case PrivateKeyInfo info -> {
                    return converter.getPrivateKey(info);
                }
                case PEMKeyPair pair -> {
                    return converter.getPrivateKey(pair.getPrivateKeyInfo());
                }
                case PEMEncryptedKeyPair _, PKCS8EncryptedPrivateKeyInfo _ ->
                    throw new KeyException("--tls-key is encrypted; decrypt it with \"openssl pkey\"");
                default -> {}
            }
        }
        throw new KeyException("--tls-key has no PEM private key");
    }

    /** One file may hold the key, its parameters and the certificates. */
    private static List<Object> parsePem(byte[] bytes) throws IOException {
        List<Object> objects = new ArrayList<>();
        try (PEMParser parser =
                new PEMParser(new StringReader(new String(bytes, StandardCharsets.UTF_8).replace("\uFEFF", "")))) {
            for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
                objects.add(object);
            }
        } catch (DecoderException exception) {
            throw new IOException("invalid PEM text: " + exception.getMessage(), exception);
        }
        return objects;
    }

    private static boolean isKeyOf(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        String algorithm = SIGNATURES_BY_KEY_ALGORITHM.get(key.getAlgorithm());
        if (algorithm == null) {
            throw new KeyException("--tls-key must be an RSA or EC key, got " + key.getAlgorithm());
        }
        Signature signature = Signature.getInstance(algorithm);
        signature.initSign(key);
        byte[] signed = signature.sign();
        try {
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (InvalidKeyException | SignatureException _) {
            return false;
        }
    }
}
