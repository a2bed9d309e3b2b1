package gangway.coordinator.administration;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.User;
import gangway.control.catalog.UserAccess;
import gangway.control.ticket.Priority;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.ScramVerifier;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Settings;
import gangway.expression.SessionValues;
import gangway.expression.text.TextCodec;
import gangway.sql.syntax.AdministrationStatement;
import gangway.sql.syntax.SessionStatement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Authorizes and translates the statements about users. A password leaves this class only as a SCRAM verifier. */
public final class UserChanges {
    private final AccessControl access;
    private final Authenticator authenticator;
    private final SessionValues sessionValues;

    UserChanges(AccessControl access, Authenticator authenticator, SessionValues sessionValues) {
        this.sessionValues = sessionValues;
        this.access = access;
        this.authenticator = authenticator;
    }

    /** A local user without a {@code TEAM} clause belongs to the team of the same name, which is created if necessary. */
    List<CatalogChange> createUser(AdministrationStatement.CreateUser statement, long userId) {
        access.requireAdministrator("create a user");
        String name = statement.name();
        TeamChanges.checkName(name);
        if (name.equals(User.ADMINISTRATOR_NAME)) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "user \"%s\" already exists".formatted(name));
        }
        AdministrationStatement.UserAttributes attributes = statement.attributes();
        User user = new User(name, userId);
        if (statement.isRole() && !Boolean.TRUE.equals(attributes.canLogIn())) {
            user = user.withAccess(List.of(), false).withAccess(UserAccess.DEFAULT.withKind(UserAccess.Kind.ROLE));
        }
        user = applyAttributes(user, attributes);
        CatalogChange creation = new CatalogChange.CreateUser(user);
        return attributes.teams().isEmpty() && !user.teams().isEmpty()
                ? List.of(new CatalogChange.CreateTeam(name, TeamOptions.NONE, true), creation)
                : List.of(creation);
    }

    CatalogChange alterUser(AdministrationStatement.AlterUser statement) {
        AdministrationStatement.UserAttributes attributes = statement.attributes();
        boolean changesOnlyOwnPassword =
                statement.name().equals(access.identity().userName()) && attributes.hasOnlyPassword();
        if (!changesOnlyOwnPassword) {
            access.requireAdministrator("alter a user");
        }
        User user = applyAttributes(requireUser(statement.name()), attributes);
        if (!user.isAdministrator() || !user.access().withRoles(List.of()).equals(UserAccess.DEFAULT)) {
            protectAdministrator(user.name());
        }
        return changesOnlyOwnPassword
                        && access.catalog().users().containsKey(user.name())
                        && user.passwordVerifier() != null
                ? new CatalogChange.SetPassword(user.name(), user.passwordVerifier())
                : storeUser(user);
    }

    List<CatalogChange> changeSetting(AdministrationStatement.AlterUserSetting statement) {
        if (!statement.name().equals(access.identity().userName())) {
            access.requireAdministrator("alter a user");
        }
        User user = requireUser(statement.name());
        if (user.isRole()) {
            throw SqlException.createUnsupported("a setting of a role");
        }
        Map<String, String> settings = new TreeMap<>();
        if (!access.identity().isAdministrator()) {
            // As in PostgreSQL, RESET ALL keeps what the user may not change.
            settings.putAll(Maps.filterKeys(user.settings(), Priority.LIMIT_SETTING::equals));
        }
        if (statement.change() instanceof SessionStatement.SetSetting set) {
            if (!access.identity().isAdministrator()) {
                Setting.requireUserSettable(set.name());
            }
            Setting setting = Setting.findSetting(set.name());
            if (setting == Setting.REQUEST_ID || setting == Setting.ROLE) {
                throw SqlException.createUnsupported("a user's default of " + set.name());
            }
            String name = Settings.resolveName(set.name());
            settings.putAll(user.settings());
            settings.compute(
                    name,
                    (_, _) -> set.values().isEmpty()
                            ? null
                            : Settings.normalizeValue(
                                    name,
                                    String.join(
                                            ", ",
                                            setting == Setting.SEARCH_PATH
                                                    ? Lists.transform(set.values(), Identifiers::quoteIfNeeded)
                                                    : set.values())));
        }
        return List.of(storeSettings(access.catalog(), user, settings));
    }

    public static CatalogChange storeSettings(Catalog catalog, User user, Map<String, String> settings) {
        return catalog.users().containsKey(user.name())
                ? new CatalogChange.SetUserSettings(user.name(), settings)
                : new CatalogChange.CreateUser(user.withSettings(settings));
    }

    List<CatalogChange> dropUser(String name) {
        protectAdministrator(name);
        access.requireAdministrator("run DROP ROLE");
        List<CatalogChange> changes = RoleChanges.revokePrivileges(access.catalog(), name);
        changes.add(new CatalogChange.DropUser(name));
        return changes;
    }

    /** Returns the changes that give {@code member} the team or role {@code name}, or take it away. */
    List<CatalogChange> changeMembership(String name, AdministrationStatement.Grantee member, boolean isGrant) {
        access.requireAdministrator("change the members of a team or role");
        User role = access.catalog().users().get(name);
        if (role != null && role.isRole()) {
            return RoleChanges.changeMembership(access.catalog(), name, member, isGrant);
        }
        access.requireTeamExists(name);
        User user = requireUser(member.name());
        if (user.access().kind() != UserAccess.Kind.LOCAL
                || member.kind() == AdministrationStatement.GranteeKind.TEAM) {
            throw createInvalidAttribute(
                    "only a local user can be granted a team; an external user gets its teams from roles FOR GROUP");
        }
        Set<String> teams = new LinkedHashSet<>(user.teams());
        var _ = isGrant ? teams.add(name) : teams.remove(name);
        if (teams.isEmpty()) {
            throw new SqlException(
                    SqlState.OBJECT_IN_USE, "user \"%s\" must belong to at least one team".formatted(user.name()));
        }
        return List.of(storeUser(user.withAccess(List.copyOf(teams), user.isAdministrator())));
    }

    private User requireUser(String name) {
        User user = authenticator.findUser(access.catalog(), name);
        if (user == null || !access.catalog().teams().keySet().containsAll(user.teams())) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name));
        }
        return user;
    }

    /** A user that exists without {@code CREATE USER} enters the catalog with its first change. */
    private CatalogChange storeUser(User user) {
        return access.catalog().users().containsKey(user.name())
                ? new CatalogChange.AlterUser(user)
                : new CatalogChange.CreateUser(user);
    }

    private User applyAttributes(User user, AdministrationStatement.UserAttributes attributes) {
        UserAccess old = user.access();
        UserAccess.Kind kind = attributes.isExternal() ? UserAccess.Kind.EXTERNAL : old.kind();
        checkAttributes(user, kind, attributes);
        List<String> groups = requireNonNullElse(attributes.groups(), old.groups());
        boolean keepsTeams = kind == old.kind() && !(user.isRole() && groups.isEmpty());
        String password = attributes.password();
        User changed = user.withPassword(
                        password != null
                                ? ScramVerifier.fromPassword(password).formatText()
                                : attributes.isExternal() ? null : user.passwordVerifier())
                .withAccess(
                        !attributes.teams().isEmpty() ? attributes.teams() : keepsTeams ? user.teams() : List.of(),
                        requireNonNullElse(attributes.isAdministrator(), user.isAdministrator()))
                .withAccess(old.withKind(kind)
                        .withGroups(groups, old.groupRoles())
                        .withLimits(
                                (attributes.canLogIn() == null || user.isRole())
                                        ? old.isLoginDisabled()
                                        : !attributes.canLogIn(),
                                requireNonNullElse(attributes.isReadOnly(), old.isReadOnly()),
                                attributes.validUntil() == null
                                        ? old.validUntilMicros()
                                        : parseValidUntil(attributes.validUntil())));
        if (changed.isAdministrator() && changed.access().isReadOnly()) {
            throw createInvalidAttribute("an administrator cannot be READ ONLY");
        }
        if (changed.isRole()
                && groups.isEmpty()
                && (changed.access().isReadOnly() || !changed.teams().isEmpty())) {
            throw createInvalidAttribute(
                    "TEAM and READ ONLY of a role apply to the members of its groups, so they need FOR GROUP");
        }
        return changed;
    }

    private static void checkAttributes(
            User user, UserAccess.Kind kind, AdministrationStatement.UserAttributes attributes) {
        String password = attributes.password();
        if (password != null && password.isEmpty()) {
            throw createInvalidAttribute("password must not be empty");
        }
        if (user.isRole()
                && (password != null
                        || attributes.isExternal()
                        || attributes.validUntil() != null
                        || Boolean.TRUE.equals(attributes.isAdministrator())
                        || Boolean.TRUE.equals(attributes.canLogIn()))) {
            throw createInvalidAttribute(
                    "role \"%s\" only has privileges, so it cannot have LOGIN, PASSWORD, EXTERNAL, SUPERUSER or VALID UNTIL; create a user instead"
                            .formatted(user.name()));
        }
        if (!user.isRole() && attributes.groups() != null) {
            throw createInvalidAttribute("only a role can be FOR GROUP");
        }
        if (kind == UserAccess.Kind.EXTERNAL
                && (password != null || !attributes.teams().isEmpty())) {
            throw createInvalidAttribute(
                    "external user \"%s\" has its PASSWORD from its provider, and its TEAM from its groups"
                            .formatted(user.name()));
        }
    }

    private @Nullable Long parseValidUntil(String text) {
        return Ascii.equalsIgnoreCase(text.strip(), "infinity")
                ? null
                : (Long) TextCodec.forType(DataType.TIMESTAMPTZ, sessionValues).parseValue(text);
    }

    private static SqlException createInvalidAttribute(String message) {
        return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    private static void protectAdministrator(String name) {
        if (name.equals(User.ADMINISTRATOR_NAME)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "user \"%s\" must remain an administrator who can log in with a password".formatted(name));
        }
    }
}
