package gangway.coordinator.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.User;
import gangway.control.catalog.UserAccess;
import gangway.coordinator.audit.AuditReporter;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.signon.ExternalIdentity;
import gangway.coordinator.signon.LdapDirectory;
import gangway.coordinator.signon.SignOnProviders;
import gangway.node.credentials.Credentials;
import java.net.InetAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks passwords and tokens, and maps users to teams. Thread-safe.
 *
 * <p>A node without credentials listens only on loopback and trusts the user name. There, a name that was never
 * created with {@code CREATE USER} belongs to the team of the same name.
 */
public final class Authenticator {

    static final int MAX_NAME_BYTES = 63;

    private static final String NO_TEAM = "is in no group that is mapped to a team";
    private static final Duration MANAGER_TIMEOUT = Duration.ofSeconds(30);

    private final ControlPlane controlPlane;
    private final AuditReporter reporter;
    private final SignOnProviders providers;
    private final @Nullable String initialAdministratorVerifier;
    private final @Nullable Credentials credentials;
    private final LoginLimiter limiter = new LoginLimiter(Ticker.systemTicker());
    private final PasswordChecker passwords = new PasswordChecker(limiter, ScramVerifier::matchesPassword);

    public Authenticator(
            ControlPlane controlPlane,
            @Nullable Credentials credentials,
            AuditReporter reporter,
            SignOnProviders providers) {
        this.providers = providers;
        this.reporter = reporter;
        this.controlPlane = controlPlane;
        this.credentials = credentials;
        initialAdministratorVerifier = credentials == null
                ? null
                : ScramVerifier.fromPassword(credentials.readInitialAdminPassword())
                        .formatText();
    }

    public boolean isPasswordRequired() {
        return initialAdministratorVerifier != null;
    }

    /**
     * Authenticates a client that sent its password, as HTTP clients do. Blocks, and throws 28P01 on a mismatch. The
     * identity's team may not exist yet.
     */
    public Identity authenticate(String userName, String password, InetAddress clientAddress, boolean isRequest) {
        LoginAttempt attempt = new LoginAttempt(userName, clientAddress, isRequest);
        boolean isExternal = needsProvider(userName);
        if (isExternal && providers.isToken(password)) {
            return recordLogin(attempt, "oidc", () -> {
                ExternalIdentity external = requireNonNull(providers.tokens()).verifyToken(password);
                if (!external.userName().equals(userName)) {
                    throw new SqlException(
                            SqlState.INVALID_PASSWORD,
                            "token authentication failed: the token is for user \"%s\"".formatted(external.userName()));
                }
                return signOn(external);
            });
        }
        LdapDirectory directory = providers.directory();
        if (isExternal && directory != null) {
            return recordLogin(attempt, "ldap", () -> {
                checkUserName(userName);
                Set<String> mappedGroups = listMappedGroups(fetchCatalog());
                return signOn(passwords.limitAttempt(
                        userName,
                        clientAddress,
                        () -> directory.authenticate(userName, password, mappedGroups, isRequest)));
            });
        }
        return recordLocalLogin(attempt, () -> verifyPassword(userName, password, clientAddress));
    }

    /** Authenticates an HTTP request with a bearer token, which names its user. */
    public Identity authenticateToken(String token, InetAddress clientAddress) {
        return recordLogin(new LoginAttempt("", clientAddress, /* isRequest= */ true), "oidc", () -> {
            if (!providers.isToken(token)) {
                throw new SqlException(
                        SqlState.INVALID_PASSWORD,
                        "token authentication failed: the token is not a JWT, or the coordinator has no --oidc-issuer");
            }
            return signOn(requireNonNull(providers.tokens()).verifyToken(token));
        });
    }

    /** Returns whether a provider decides about {@code userName}. The name of a local user or a role never reaches one. */
    public boolean needsProvider(String userName) {
        if (providers.isEmpty()) {
            return false;
        }
        // The login of a known external user synchronizes the catalog afterwards, and checks the user's kind again.
        User user = findUser(controlPlane.getCatalog(), userName);
        if (user == null || !user.isExternal()) {
            user = findUser(fetchCatalog(), userName);
        }
        return user == null || user.isExternal();
    }

    /**
     * Stores the groups of {@code external} that some role is for, so that later changes of the roles reach its open connections. The
     * provider's newest statement decides, so an older token gets the stored groups.
     */
    private Identity signOn(ExternalIdentity external) {
        String userName = external.userName();
        checkUserName(userName);
        Catalog catalog = fetchCatalog();
        User user = findUser(catalog, userName);
        if (user != null && !user.isExternal()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "\"%s\" is the name of a local user or a role".formatted(userName));
        }
        UserAccess stored = user == null ? UserAccess.DEFAULT : user.access();
        Set<String> groups = new TreeSet<>(Sets.intersection(listMappedGroups(catalog), external.groups()));
        long timeMillis = ClusterVersion.isActive(2) ? external.timeMillis() : 0;
        if (timeMillis == 0 && stored.groupsTimeMillis() > 0) {
            // A token of unknown age can only remove groups.
            groups.retainAll(stored.groups());
            timeMillis = stored.groupsTimeMillis();
        }
        long storedAgeMillis = timeMillis - stored.groupsTimeMillis();
        boolean hasTeam = catalog.users().values().stream()
                .anyMatch(role -> role.isRole()
                        && !role.teams().isEmpty()
                        && !Collections.disjoint(role.access().groups(), groups));
        if (!hasTeam && (user == null || storedAgeMillis < 0)) {
            throw createRefusal("user", userName, NO_TEAM);
        }
        if (user == null
                || storedAgeMillis > external.timeTolerance().toMillis()
                || (storedAgeMillis >= 0 && !groups.equals(Set.copyOf(stored.groups())))) {
            CatalogChange change = new CatalogChange.RecordSignOn(
                    userName, controlPlane.allocateObjectId(), List.copyOf(groups), timeMillis);
            catalog = awaitManagers(controlPlane.commitTransaction(List.of(change), List.of()));
        }
        return selectRole(catalog, requireUser(catalog, userName), null);
    }

    private static Set<String> listMappedGroups(Catalog catalog) {
        return catalog.users().values().stream()
                .filter(User::isRole)
                .flatMap(role -> role.access().groups().stream())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** {@code isRequest} tells whether the client logs in with each request, as HTTP clients do. */
    public record LoginAttempt(String userName, InetAddress clientAddress, boolean isRequest) {}

    /** Runs {@code login}, which involves no provider, and adds its outcome to the login history. */
    public Identity recordLocalLogin(LoginAttempt attempt, Supplier<Identity> login) {
        return recordLogin(attempt, isPasswordRequired() ? "password" : "trust", login);
    }

    private Identity recordLogin(LoginAttempt attempt, String method, Supplier<Identity> login) {
        try {
            Identity identity = login.get();
            reporter.reportLogin(identity.toActor(attempt.clientAddress()), method, null, attempt.isRequest());
            return identity;
        } catch (SqlException exception) {
            reporter.reportLogin(
                    describeFailedLogin(attempt.userName()).toActor(attempt.clientAddress()),
                    method,
                    exception.getState(),
                    attempt.isRequest());
            throw exception;
        }
    }

    /** The default team of a known user sees the failure. */
    private Identity describeFailedLogin(String userName) {
        User user = findUser(controlPlane.getCatalog(), userName);
        return user == null || !controlPlane.getCatalog().teams().containsKey(user.getDefaultTeam())
                ? new Identity(Ascii.truncate(userName, MAX_NAME_BYTES + 1, "..."), 0, "", true)
                : Identity.fromUser(user);
    }

    private Identity verifyPassword(String userName, String password, InetAddress clientAddress) {
        if (!isPasswordRequired()) {
            return findIdentity(userName);
        }
        Catalog catalog = fetchCatalog();
        while (true) {
            ScramVerifier verifier = getVerifier(catalog, userName);
            passwords.checkPassword(userName, clientAddress, verifier, password);
            // The check may have waited for seconds.
            catalog = controlPlane.getCatalog();
            if (isCurrent(verifier, catalog, userName)) {
                return selectRole(catalog, requireUser(catalog, userName), null);
            }
        }
    }

    /** Checks a password against the catalog replica, so that metrics stay readable while the managers are down. */
    public void checkLastKnownPassword(String userName, String password, InetAddress clientAddress) {
        awaitManagers(controlPlane.getRegistration());
        passwords.checkPassword(userName, clientAddress, getVerifier(controlPlane.getCatalog(), userName), password);
        checkLoginAllowed(requireUser(controlPlane.getCatalog(), userName));
    }

    public ScramExchange startExchange(String userName, InetAddress clientAddress, X509Certificate serverCertificate) {
        ScramVerifier verifier = getVerifier(fetchCatalog(), userName);
        // The client can delay its proof until the password has been changed, or another user has the name.
        return new ScramExchange(
                verifier,
                serverCertificate,
                isProofValid -> limiter.checkAttempt(
                        userName, clientAddress, isProofValid && isCurrent(verifier, fetchCatalog(), userName)));
    }

    /** Returns the default identity of an authenticated user, and creates the user's team on its first use. */
    public Identity resolveIdentity(String userName) {
        Identity identity = findIdentity(userName);
        createMissingTeam(identity);
        return identity;
    }

    public void createMissingTeam(Identity identity) {
        if (!controlPlane.getCatalog().teams().containsKey(identity.team())) {
            CatalogChange creation = new CatalogChange.CreateTeam(identity.team(), TeamOptions.NONE, true);
            awaitManagers(controlPlane.commitTransaction(List.of(creation), List.of()));
        }
    }

    private static void checkUserName(String userName) {
        if (userName.isEmpty()
                || userName.contains("\0")
                || userName.getBytes(UTF_8).length > MAX_NAME_BYTES
                || userName.equals(ObjectAttributes.PUBLIC)) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "user name must have 1 to %s bytes, and must not be \"public\"".formatted(MAX_NAME_BYTES));
        }
    }

    private Identity findIdentity(String userName) {
        checkUserName(userName);
        awaitManagers(controlPlane.getRegistration());
        Catalog catalog = controlPlane.getCatalog();
        // A password check has synchronized the catalog already. Without one, the replica may have an earlier user of
        // this name.
        if (!isPasswordRequired()
                && (catalog.users().containsKey(userName) || !catalog.teams().containsKey(userName))) {
            catalog = awaitManagers(controlPlane.synchronizeCatalog());
        }
        return selectRole(catalog, requireUser(catalog, userName), null);
    }

    /**
     * Returns what the user of {@code login} is in {@code catalog}. Each statement calls it, so a revocation
     * affects open sessions and queued tickets.
     *
     * @param role the team of {@code SET ROLE}, or null for the user's default team
     */
    public Identity getIdentity(Catalog catalog, Identity login, @Nullable String role) {
        User user = requireUser(catalog, login.userName());
        if (user.id() != login.userId()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "user \"%s\" was dropped or replaced after the login".formatted(user.name()));
        }
        return selectRole(catalog, user, role);
    }

    private User requireUser(Catalog catalog, String userName) {
        User user = findUser(catalog, userName);
        if (user == null) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "user \"%s\" does not exist".formatted(userName));
        }
        return user;
    }

    private static void checkLoginAllowed(User user) {
        if (!user.canLogIn()) {
            throw createRefusal(user.isRole() ? "role" : "user", user.name(), "is not permitted to log in");
        }
        checkExpiry(user);
        if (user.teams().isEmpty()) {
            throw createRefusal("user", user.name(), NO_TEAM);
        }
    }

    /** Throws 28000 if the {@code VALID UNTIL} of {@code user} has passed. */
    public static void checkExpiry(User user) {
        if (user.access().isExpired(System.currentTimeMillis())) {
            throw createRefusal("user", user.name(), "has expired");
        }
    }

    private static SqlException createRefusal(String kind, String name, String reason) {
        return new SqlException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "%s \"%s\" %s".formatted(kind, name, reason));
    }

    private static Identity selectRole(Catalog catalog, User user, @Nullable String role) {
        checkLoginAllowed(user);
        // The user's own name resets the role, unless it is also the name of one of the user's other teams.
        if (role == null || (role.equals(user.name()) && user.teams().indexOf(role) < 1)) {
            return createIdentity(user, user.teams().getFirst(), user.isAdministrator());
        }
        if (!catalog.teams().containsKey(role)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "team \"%s\" does not exist".formatted(role),
                    "SET ROLE selects a team. The privileges of a user's roles apply without it.");
        }
        if (!user.isAdministrator() && !user.teams().contains(role)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"%s\"".formatted(role));
        }
        return createIdentity(user, role, false);
    }

    /** The views of team {@code admin} read every table, and the history's team owns every team's statements. */
    private static Identity createIdentity(User user, String team, boolean isAdministrator) {
        if ((team.equals(User.ADMINISTRATOR_NAME) || team.equals(AuditSchema.TEAM)) && !user.isAdministrator()) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "user \"%s\" must be an administrator to act for team \"%s\"".formatted(user.name(), team),
                    "Change the user's TEAM or SUPERUSER attribute with ALTER USER.");
        }
        return new Identity(user.name(), user.id(), team, isAdministrator);
    }

    /** Returns a user of the catalog, or one that exists without {@code CREATE USER}, or null. */
    public @Nullable User findUser(Catalog catalog, String userName) {
        User user = catalog.users().get(userName);
        if (user != null) {
            // A cluster may have stored the administrator before it had credentials.
            return user.passwordVerifier() == null && userName.equals(User.ADMINISTRATOR_NAME)
                    ? user.withPassword(initialAdministratorVerifier)
                    : user;
        }
        if (userName.equals(User.ADMINISTRATOR_NAME)) {
            return new User(userName, 0)
                    .withPassword(initialAdministratorVerifier)
                    .withAccess(List.of(userName), true);
        }
        return isPasswordRequired() ? null : new User(userName, 0);
    }

    private Catalog fetchCatalog() {
        awaitManagers(controlPlane.getRegistration());
        return awaitManagers(controlPlane.synchronizeCatalog());
    }

    private boolean isCurrent(ScramVerifier verifier, Catalog catalog, String userName) {
        return verifier.formatText().equals(getVerifier(catalog, userName).formatText());
    }

    private ScramVerifier getVerifier(Catalog catalog, String userName) {
        User user = findUser(catalog, userName);
        return user == null || user.passwordVerifier() == null
                ? ScramVerifier.createUnmatchable(
                        userName, requireNonNull(credentials).clusterSecret())
                : ScramVerifier.parse(user.passwordVerifier());
    }

    private static <T> T awaitManagers(CompletableFuture<T> future) {
        try {
            return future.copy()
                    .orTimeout(MANAGER_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof SqlException cause
                    ? cause
                    : new SqlException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "no majority of the managers answered within %s s".formatted(MANAGER_TIMEOUT.toSeconds()),
                            exception);
        }
    }
}
