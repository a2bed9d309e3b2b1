package gangway.coordinator.signon;

import com.google.common.base.CharMatcher;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The coordinator's options for single sign-on. */
public final class SignOnOptions {
    @Option(
            names = "--ldap-url",
            paramLabel = "URL",
            description =
                    "An LDAP server that checks the passwords of external users, such as ldaps://ldap.example.com.")
    private @Nullable URI ldapUrl;

    @Option(names = "--ldap-user-base", paramLabel = "DN", description = "The subtree that has the users.")
    private @Nullable String ldapUserBase;

    @Option(names = "--ldap-user-attribute", paramLabel = "NAME", description = "The attribute with a user's name.")
    private String ldapUserAttribute = "uid";

    @Option(names = "--ldap-group-base", paramLabel = "DN", description = "The subtree that has the groups.")
    private @Nullable String ldapGroupBase;

    @Option(names = "--ldap-bind-dn", paramLabel = "DN", description = "The account that searches. Default: anonymous.")
    private @Nullable String ldapBindDn;

    @Option(names = "--ldap-bind-password-file", paramLabel = "FILE", description = "That account's password.")
    private @Nullable Path ldapBindPasswordFile;

    @Option(
            names = "--oidc-issuer",
            paramLabel = "URL",
            description = "An OpenID Connect provider whose tokens are accepted as passwords.")
    private @Nullable URI oidcIssuer;

    @Option(names = "--oidc-audience", paramLabel = "NAME", description = "The audience that a token must name.")
    private @Nullable String oidcAudience;

    @Option(names = "--oidc-user-claim", paramLabel = "NAME", description = "The claim with the user's name.")
    private String oidcUserClaim = "sub";

    @Option(names = "--oidc-groups-claim", paramLabel = "NAME", description = "The claim with the user's groups.")
    private String oidcGroupsClaim = "groups";

    /** Contacts no provider, so that a coordinator starts while one is down. */
    public SignOnProviders createProviders(boolean hasCredentials) throws IOException {
        if (!hasCredentials && (ldapUrl != null || oidcIssuer != null)) {
            throw new StartupException(
                    "--ldap-url and --oidc-issuer need --credentials, because passwords and tokens travel only over TLS");
        }
        return new SignOnProviders(
                ldapUrl == null ? null : createDirectory(ldapUrl),
                oidcIssuer == null ? null : createVerifier(oidcIssuer));
    }

    private LdapDirectory createDirectory(URI url) throws IOException {
        requireEncryption("--ldap-url", url, "ldap");
        if (!ldapUserAttribute.matches("[A-Za-z][A-Za-z0-9-]*")) {
            throw new StartupException(
                    "--ldap-user-attribute must be the name of an attribute, got \"%s\"".formatted(ldapUserAttribute));
        }
        LdapDirectory.Account account = null;
        if (ldapBindDn != null) {
            String password = CharMatcher.anyOf("\r\n")
                    .trimTrailingFrom(Files.readString(
                            requireOption(ldapBindPasswordFile, "--ldap-bind-dn", "--ldap-bind-password-file")));
            account = new LdapDirectory.Account(ldapBindDn, password);
        }
        return new LdapDirectory(
                url,
                parseName("--ldap-user-base", ldapUserBase),
                ldapUserAttribute,
                parseName("--ldap-group-base", ldapGroupBase),
                account);
    }

    private static LdapName parseName(String option, @Nullable String text) {
        try {
            return new LdapName(requireOption(text, "--ldap-url", option));
        } catch (InvalidNameException exception) {
            throw new StartupException(
                    "%s must be a distinguished name, got \"%s\"".formatted(option, text), exception);
        }
    }

    private TokenVerifier createVerifier(URI issuer) throws IOException {
        requireEncryption("--oidc-issuer", issuer, "http");
        return new TokenVerifier(
                issuer,
                requireOption(oidcAudience, "--oidc-issuer", "--oidc-audience"),
                oidcUserClaim,
                oidcGroupsClaim);
    }

    private static <T> T requireOption(@Nullable T value, String givenOption, String option) {
        if (value == null) {
            throw new StartupException("%s needs %s".formatted(givenOption, option));
        }
        return value;
    }

    private static void requireEncryption(String option, URI url, String plainScheme) {
        if (!SignOnProviders.isProtected(url, plainScheme)) {
            throw new StartupException("%s must start with %ss:// unless its host is a loopback address, got \"%s\""
                    .formatted(option, plainScheme, url));
        }
    }
}
