package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThatNoException;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.listener.interceptor.InMemoryInterceptedSearchRequest;
import com.unboundid.ldap.listener.interceptor.InMemoryInterceptedSimpleBindRequest;
import com.unboundid.ldap.listener.interceptor.InMemoryOperationInterceptor;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.OperationType;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import gangway.node.credentials.Credentials;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PortRange;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.json.JsonMapper;

/** An LDAP server and an OpenID Connect provider on loopback. */
final class SignOnServers implements AutoCloseable {
    static final String AUDIENCE = "gangway";
    static final String LDAP_PASSWORD = "dïrectory password";
    static final int MAX_SEARCH_ENTRY_COUNT = 20;
    static final String BASE = "dc=example,dc=com";
    private static final String SEARCH_ACCOUNT = "cn=search";

    final InMemoryDirectoryServer directory;
    final RSAKey key = createKey();

    /** The number of searches that the LDAP server has received. Each waits while {@link #searchGate} has no permit. */
    final AtomicInteger searchCount = new AtomicInteger();

    final Semaphore searchGate = new Semaphore(1);
    private final PortRange ports = PortRange.reserve();
    private final Path passwordFile;
    private final Path keyFile;
    private final Path trustFile;
    private Process provider;

    /** The LDAP server presents the certificate of {@code credentials}. */
    SignOnServers(Path fileDirectory, Credentials credentials) throws Exception {
        passwordFile = Files.writeString(fileDirectory.resolve("ldap-password"), "search password\n");
        keyFile = Files.writeString(fileDirectory.resolve("issuer-key.json"), key.toJSONString());
        trustFile = fileDirectory.resolve("trust.p12");
        KeyStore trustStore = KeyStore.getInstance("PKCS12");
        trustStore.load(null, null);
        try (InputStream authority =
                        Files.newInputStream(credentials.directory().resolve(Credentials.AUTHORITY_FILE));
                OutputStream output = Files.newOutputStream(trustFile)) {
            trustStore.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(authority));
            trustStore.store(output, "public".toCharArray());
        }
        InMemoryDirectoryServerConfig config = new InMemoryDirectoryServerConfig(BASE);
        config.setListenerConfigs(InMemoryListenerConfig.createLDAPSConfig(
                "ldaps",
                InetAddress.getLoopbackAddress(),
                ports.getBasePort(),
                credentials.sslContext().getServerSocketFactory(),
                null));
        config.setMaxSizeLimit(MAX_SEARCH_ENTRY_COUNT);
        config.addAdditionalBindCredentials(SEARCH_ACCOUNT, "search password");
        config.setAuthenticationRequiredOperationTypes(OperationType.SEARCH);
        config.addInMemoryOperationInterceptor(new InMemoryOperationInterceptor() {
            @Override
            public void processSearchRequest(InMemoryInterceptedSearchRequest request) {
                searchCount.incrementAndGet();
                searchGate.acquireUninterruptibly();
                searchGate.release();
            }

            // Like some real servers, it takes an empty password for a successful anonymous bind.
            @Override
            public void processSimpleBindRequest(InMemoryInterceptedSimpleBindRequest request) {
                if (request.getRequest().getPassword().getValueLength() == 0) {
                    request.setRequest(new SimpleBindRequest());
                }
            }
        });
        directory = new InMemoryDirectoryServer(config);
        directory.add("dn: " + BASE, "objectClass: domain", "dc: example");
        directory.startListening();
        startProvider();
    }

    static RSAKey createKey() throws JOSEException {
        return new RSAKeyGenerator(2048)
                .keyID("signing")
                .algorithm(JWSAlgorithm.RS256)
                .generate();
    }

    void startProvider() throws Exception {
        BrowserTests.findBrowser();
        provider = new ProcessBuilder(
                        "node",
                        GangwayCommand.HOME
                                .resolve("coordinator/node_modules/.bin/oauth2-mock-server")
                                .toString(),
                        "-a",
                        "127.0.0.1",
                        "-p",
                        String.valueOf(ports.getBasePort() + 1),
                        "--jwk",
                        keyFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(keyFile.resolveSibling("issuer.log").toFile())
                .start();
        TestCluster.waitUntilAsserted(() -> assertThatNoException().isThrownBy(this::requestToken));
    }

    void stopProvider() {
        provider.destroyForcibly().onExit().join();
    }

    String getIssuer() {
        return "http://localhost:" + (ports.getBasePort() + 1);
    }

    /** Returns an ID token that the provider itself has issued, for the user {@code johndoe}, who has no group. */
    String requestToken() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getIssuer() + "/token"))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(
                        "grant_type=authorization_code&code=any&client_id=" + AUDIENCE))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return JsonMapper.shared()
                    .readTree(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .get("id_token")
                    .asString();
        }
    }

    JWTClaimsSet.Builder createClaims(String user, String... groups) {
        return new JWTClaimsSet.Builder()
                .issuer(getIssuer())
                .audience(AUDIENCE)
                .subject(user)
                .claim("groups", List.of(groups))
                .claim("exp", Instant.now().plusSeconds(3600).getEpochSecond());
    }

    static String signToken(JWTClaimsSet.Builder claims, RSAKey signingKey) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256)
                        .keyID(signingKey.getKeyID())
                        .build(),
                claims.build());
        token.sign(new RSASSASigner(signingKey));
        return token.serialize();
    }

    /** {@code payload} is JSON, which can have claims that a {@link JWTClaimsSet} omits. */
    String signPayload(String type, String payload) throws JOSEException {
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.RS256)
                        .keyID(key.getKeyID())
                        .type(new JOSEObjectType(type))
                        .build(),
                new Payload(payload));
        token.sign(new RSASSASigner(key));
        return token.serialize();
    }

    String createToken(String user, String... groups) throws JOSEException {
        return signToken(createClaims(user, groups), key);
    }

    void addUser(String user, String... groups) throws Exception {
        directory.add(
                "dn: " + getEntryName(user),
                "objectClass: inetOrgPerson",
                "uid: " + user,
                "cn: " + user,
                "sn: " + user);
        directory.modify(getEntryName(user), new Modification(ModificationType.ADD, "userPassword", LDAP_PASSWORD));
        for (String group : groups) {
            if (!directory.entryExists("cn=%s,%s".formatted(group, BASE))) {
                directory.add(
                        "dn: cn=%s,%s".formatted(group, BASE),
                        "objectClass: groupOfNames",
                        "cn: " + group,
                        "member: " + SEARCH_ACCOUNT);
            }
            changeMembership(ModificationType.ADD, user, group);
        }
    }

    void changeMembership(ModificationType type, String user, String group) throws LDAPException {
        directory.modify("cn=%s,%s".formatted(group, BASE), new Modification(type, "member", getEntryName(user)));
    }

    static String getEntryName(String user) {
        return "uid=%s,%s".formatted(user, BASE);
    }

    String getJavaOptions() {
        return "-Djavax.net.ssl.trustStore=%s -Djavax.net.ssl.trustStorePassword=public".formatted(trustFile);
    }

    List<Object> listCoordinatorOptions() {
        return List.of(
                "--ldap-url",
                "ldaps://127.0.0.1:" + ports.getBasePort(),
                "--ldap-user-base",
                BASE,
                "--ldap-group-base",
                BASE,
                "--ldap-bind-dn",
                SEARCH_ACCOUNT,
                "--ldap-bind-password-file",
                passwordFile,
                "--oidc-issuer",
                getIssuer(),
                "--oidc-audience",
                AUDIENCE);
    }

    @Override
    public void close() throws IOException {
        stopProvider();
        directory.shutDown(true);
        ports.close();
    }
}
