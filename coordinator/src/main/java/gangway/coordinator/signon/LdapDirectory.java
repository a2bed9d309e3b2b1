package gangway.coordinator.signon;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import gangway.coordinator.cluster.Blocking;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import javax.naming.Context;
import javax.naming.InvalidNameException;
import javax.naming.NameNotFoundException;
import javax.naming.NamingEnumeration;
import javax.naming.NamingException;
import javax.naming.NamingSecurityException;
import javax.naming.OperationNotSupportedException;
import javax.naming.PartialResultException;
import javax.naming.SizeLimitExceededException;
import javax.naming.directory.Attribute;
import javax.naming.directory.DirContext;
import javax.naming.directory.InitialDirContext;
import javax.naming.directory.InvalidAttributeValueException;
import javax.naming.directory.SearchControls;
import javax.naming.directory.SearchResult;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import org.jspecify.annotations.Nullable;

/** Finds a user's entry, binds as it, and reads its groups. Thread-safe. */
public final class LdapDirectory {
    /** HTTP clients send their password with every request, so a success is remembered for this long. */
    private static final Duration MATCH_LIFETIME = Duration.ofMinutes(1);

    /** After a failure of the server, logins fail at once for this long instead of waiting for their own timeouts. */
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(2);

    private static final int MAX_MATCH_COUNT = 20_000;
    private static final int MAX_CONCURRENT_LOGIN_COUNT = 32;
    private static final String GROUP_NAME_ATTRIBUTE = "cn";

    private static final String MEMBER_FILTER = "(|(member={0})(uniqueMember={0}))";

    /** JNDI starts the message of each result code that a server has sent with this. */
    private static final String SERVER_REPLY_PREFIX = "[LDAP: error code";

    /** An {@link LdapName} ignores case, but a group's own name is case-sensitive, as it is in a token. */
    private record GroupEntry(LdapName name, String ownName) {
        static GroupEntry fromName(LdapName name) {
            return new GroupEntry(name, name.getRdns().getLast().getValue().toString());
        }
    }

    /** A class, so that no {@code toString} shows the password. */
    static final class Account {
        private final String name;
        private final String password;

        Account(String name, String password) {
            this.name = name;
            this.password = password;
        }
    }

    private final URI url;
    private final LdapName userBase;
    private final String userAttribute;
    private final LdapName groupBase;
    private final @Nullable Account searchAccount;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_LOGIN_COUNT, /* fair= */ true);

    /** The key exists only in this process, so a remembered match reveals no password. */
    private final HashFunction matchHash = Hashing.hmacSha256(new SecureRandom().generateSeed(32));

    private final Cache<HashCode, ExternalIdentity> matches = CacheBuilder.newBuilder()
            .maximumSize(MAX_MATCH_COUNT)
            .expireAfterWrite(MATCH_LIFETIME)
            .build();
    private volatile long outageEndNanos = System.nanoTime();

    LdapDirectory(
            URI url, LdapName userBase, String userAttribute, LdapName groupBase, @Nullable Account searchAccount) {
        this.url = url;
        this.userBase = userBase;
        this.userAttribute = userAttribute;
        this.groupBase = groupBase;
        this.searchAccount = searchAccount;
    }

    /**
     * Blocks. Returns null for an unknown user or a wrong password, and throws 57P03 if the server cannot tell. The result has those of
     * {@code mappedGroups} that the user is in.
     */
    public @Nullable ExternalIdentity authenticate(
            String userName, String password, Set<String> mappedGroups, boolean acceptsRecentMatch) {
        // A server may take an empty password for an anonymous bind, and report success.
        if (password.isEmpty()) {
            return null;
        }
        HashCode match = matchHash.hashString(userName + '\0' + password + '\0' + mappedGroups.hashCode(), UTF_8);
        ExternalIdentity identity = acceptsRecentMatch ? matches.getIfPresent(match) : null;
        if (identity == null) {
            identity = askServer(userName, password, mappedGroups);
            if (identity == null) {
                matches.invalidate(match);
            } else {
                matches.put(match, identity);
            }
        }
        return identity;
    }

    private @Nullable ExternalIdentity askServer(String userName, String password, Set<String> mappedGroups) {
        Blocking.acquirePermit(permits);
        try {
            if (System.nanoTime() - outageEndNanos < 0) {
                throw SignOnProviders.createOutageError("LDAP server");
            }
            DirContext context = connect(searchAccount);
            try {
                String entryName = findUser(context, userName);
                if (entryName == null || !canBind(new Account(entryName, password))) {
                    return null;
                }
                long timeMillis = System.currentTimeMillis();
                return new ExternalIdentity(
                        userName, findGroups(context, entryName, mappedGroups), timeMillis, MATCH_LIFETIME);
            } finally {
                context.close();
            }
        } catch (NamingException exception) {
            // An error that the server has sent may concern only this user, and costs the others no timeout.
            if (!String.valueOf(exception.getMessage()).startsWith(SERVER_REPLY_PREFIX)) {
                outageEndNanos = System.nanoTime() + OUTAGE_PAUSE.toNanos();
            }
            SignOnProviders.logOutage(url, exception);
            throw SignOnProviders.createOutageError("LDAP server");
        } finally {
            permits.release();
        }
    }

    /**
     * Servers ignore case and spaces when they compare names. Only the lower-case name is accepted, because any other spelling would be a
     * second user here, which {@code NOLOGIN} on the first does not stop.
     */
    private @Nullable String findUser(DirContext context, String userName) throws NamingException {
        List<SearchResult> entries =
                search(context, userBase, "(%s={0})".formatted(userAttribute), userName, userAttribute);
        if (entries.size() != 1) {
            return null;
        }
        List<String> names = listValues(entries.getFirst(), userAttribute);
        return names.size() == 1 && names.getFirst().toLowerCase(Locale.ROOT).equals(userName)
                ? entries.getFirst().getNameInNamespace()
                : null;
    }

    private boolean canBind(Account account) throws NamingException {
        try {
            connect(account).close();
            return true;
        } catch (NamingSecurityException | OperationNotSupportedException | InvalidAttributeValueException _) {
            // The last two are how some servers report a disabled or locked account, which is no outage.
            return false;
        }
    }

    private Set<String> findGroups(DirContext context, String entryName, Set<String> mappedGroups)
            throws NamingException {
        Map<String, LdapName> entriesByGroup =
                Maps.toMap(Sets.filter(mappedGroups, group -> !group.isEmpty()), this::resolveGroup);
        Set<GroupEntry> memberships = new HashSet<>();
        try {
            memberships.addAll(searchGroups(context, groupBase, entryName));
        } catch (SizeLimitExceededException _) {
            // Paging is no remedy, because OpenLDAP applies its limit to all pages together.
            for (LdapName group : Set.copyOf(entriesByGroup.values())) {
                try {
                    memberships.addAll(searchGroups(context, group, entryName));
                } catch (NameNotFoundException _) {
                    // The role is for a group of the other provider, or for one that does not exist yet.
                }
            }
        }
        return Set.copyOf(Maps.filterValues(entriesByGroup, name -> memberships.contains(GroupEntry.fromName(name)))
                .keySet());
    }

    /** Returns the one entry that a role's {@code group} means: that of a distinguished name, or of a {@code cn} directly in the base. */
    private LdapName resolveGroup(String group) {
        try {
            LdapName name = new LdapName(group);
            if (name.startsWith(groupBase) && !name.isEmpty()) {
                return name;
            }
        } catch (InvalidNameException | IllegalArgumentException | IndexOutOfBoundsException _) {
            // It is a cn.
        }
        try {
            return (LdapName) new LdapName(groupBase.getRdns()).add(new Rdn(GROUP_NAME_ATTRIBUTE, group));
        } catch (InvalidNameException exception) {
            throw new IllegalArgumentException("group must not be empty", exception);
        }
    }

    private static List<GroupEntry> searchGroups(DirContext context, LdapName base, String entryName)
            throws NamingException {
        List<GroupEntry> groups = new ArrayList<>();
        for (SearchResult group : search(context, base, MEMBER_FILTER, entryName, GROUP_NAME_ATTRIBUTE)) {
            groups.add(GroupEntry.fromName(new LdapName(group.getNameInNamespace())));
        }
        return groups;
    }

    /** JNDI escapes {@code argument} when it inserts it into {@code filter}. */
    @SuppressWarnings("BanJNDI") // The controls return attributes only, so no object is deserialized.
    private static List<SearchResult> search(
            DirContext context, LdapName base, String filter, String argument, String attribute)
            throws NamingException {
        SearchControls controls = new SearchControls();
        controls.setSearchScope(SearchControls.SUBTREE_SCOPE);
        controls.setReturningAttributes(new String[] {attribute});
        List<SearchResult> entries = new ArrayList<>();
        NamingEnumeration<SearchResult> results = context.search(base, filter, new Object[] {argument}, controls);
        try {
            while (results.hasMore()) {
                entries.add(results.next());
            }
        } catch (PartialResultException _) {
            // Referrals to other servers are not followed.
        } finally {
            results.close();
        }
        return entries;
    }

    private static List<String> listValues(SearchResult entry, String attributeName) throws NamingException {
        Attribute attribute = entry.getAttributes().get(attributeName);
        return attribute == null
                ? List.of()
                : Collections.list(attribute.getAll()).stream()
                        .map(String::valueOf)
                        .toList();
    }

    @SuppressWarnings({"JdkObsolete", "BanJNDI"
    }) // JNDI takes a Hashtable. No call here looks up or deserializes an object.
    private DirContext connect(@Nullable Account account) throws NamingException {
        Hashtable<String, String> environment = new Hashtable<>();
        environment.put(Context.INITIAL_CONTEXT_FACTORY, "com.sun.jndi.ldap.LdapCtxFactory");
        environment.put(Context.PROVIDER_URL, url.toString());
        environment.put(Context.REFERRAL, "ignore");
        environment.put("com.sun.jndi.ldap.connect.timeout", Long.toString(SignOnProviders.TIMEOUT.toMillis()));
        environment.put("com.sun.jndi.ldap.read.timeout", Long.toString(SignOnProviders.TIMEOUT.toMillis()));
        if (account != null) {
            environment.put(Context.SECURITY_AUTHENTICATION, "simple");
            environment.put(Context.SECURITY_PRINCIPAL, account.name);
            environment.put(Context.SECURITY_CREDENTIALS, account.password);
        }
        return new InitialDirContext(environment);
    }
}
