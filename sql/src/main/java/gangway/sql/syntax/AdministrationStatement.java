package gangway.sql.syntax;

import com.google.common.collect.Lists;
import gangway.expression.text.SqlQuoting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about teams, users, privileges, nodes or tickets. */
public sealed interface AdministrationStatement extends Statement {
    record CreateTeam(String name, boolean ifNotExists, List<Option> options) implements AdministrationStatement {}

    record AlterTeam(String name, List<Option> options) implements AdministrationStatement {}

    /** {@code ALTER TEAM ... PAUSE} or {@code RESUME}. */
    record PauseTeam(String name, boolean isPaused) implements AdministrationStatement {}

    record DropTeam(String name, boolean ifExists) implements AdministrationStatement {}

    /** {@code isRole} tells whether it was written as {@code CREATE ROLE}. */
    record CreateUser(String name, UserAttributes attributes, boolean isRole) implements AdministrationStatement {}

    record AlterUser(String name, UserAttributes attributes) implements AdministrationStatement {}

    /**
     * The attributes of a user or role. Each is null or empty unless it was written.
     *
     * @param groups the names after {@code FOR GROUP}, or none for {@code NOGROUP}
     */
    record UserAttributes(
            @Nullable String password,
            List<String> teams,
            @Nullable Boolean isAdministrator,
            @Nullable Boolean canLogIn,
            @Nullable Boolean isReadOnly,
            @Nullable String validUntil,
            boolean isExternal,
            @Nullable List<String> groups) {
        public UserAttributes withoutPassword() {
            return new UserAttributes(
                    null, teams, isAdministrator, canLogIn, isReadOnly, validUntil, isExternal, groups);
        }

        public boolean hasOnlyPassword() {
            return withoutPassword().equals(new UserAttributes(null, List.of(), null, null, null, null, false, null));
        }

        /** Returns the attributes but the password as SQL, each with a leading space. */
        @Override
        public String toString() {
            return formatFlag(isAdministrator, " SUPERUSER", " NOSUPERUSER")
                    + (teams.isEmpty()
                            ? ""
                            : " TEAM " + String.join(", ", Lists.transform(teams, SqlText::quoteIdentifier)))
                    + formatFlag(canLogIn, " LOGIN", " NOLOGIN")
                    + formatFlag(isReadOnly, " READ ONLY", " READ WRITE")
                    + (validUntil == null ? "" : " VALID UNTIL " + SqlQuoting.quoteLiteral(validUntil))
                    + (isExternal ? " EXTERNAL" : "")
                    + (groups == null
                            ? ""
                            : groups.isEmpty()
                                    ? " NOGROUP"
                                    : " FOR GROUP "
                                            + String.join(", ", Lists.transform(groups, SqlQuoting::quoteLiteral)));
        }

        private static String formatFlag(@Nullable Boolean flag, String trueText, String falseText) {
            return flag == null ? "" : flag ? trueText : falseText;
        }
    }

    /** A name after {@code TO} or {@code FROM}, and the keyword before it. */
    record Grantee(String name, GranteeKind kind) {}

    enum GranteeKind {
        UNSPECIFIED,
        TEAM,
        USER
    }

    record DropUser(String name, boolean ifExists) implements AdministrationStatement {}

    /**
     * {@code GRANT} or {@code REVOKE} of privileges.
     *
     * @param privileges lower-case keywords, such as {@code select} or {@code all}
     */
    record ChangePrivileges(
            boolean isGrant,
            List<String> privileges,
            PrivilegeTarget target,
            List<ObjectName> objects,
            List<SchemaStatement.FunctionName> functions,
            List<Grantee> grantees)
            implements AdministrationStatement {
        ChangePrivileges(
                boolean isGrant,
                List<String> privileges,
                PrivilegeTarget target,
                List<ObjectName> objects,
                List<Grantee> grantees) {
            this(isGrant, privileges, target, objects, List.of(), grantees);
        }
    }

    /** {@code ALTER DEFAULT PRIVILEGES [FOR ROLE team] IN SCHEMA}, whose change has the target {@code FUTURE_TABLES_IN_SCHEMA}. */
    record AlterDefaultPrivileges(@Nullable String team, ChangePrivileges change) implements AdministrationStatement {}

    enum PrivilegeTarget {
        TABLE,
        SCHEMA,
        LOCATION,
        /** The named functions, and all those of the named schemas. */
        FUNCTIONS,
        ALL_TABLES_IN_SCHEMA,
        FUTURE_TABLES_IN_SCHEMA
    }

    /** {@code GRANT} or {@code REVOKE} of the teams and roles {@code names}. */
    record ChangeMembership(boolean isGrant, List<String> names, List<Grantee> members)
            implements AdministrationStatement {}

    record CreateLocation(String name, String url, String profile) implements AdministrationStatement {}

    record DropLocation(String name, boolean ifExists) implements AdministrationStatement {}

    record DrainNode(String name) implements AdministrationStatement {}

    record DropNode(String name) implements AdministrationStatement {}

    record FinalizeUpgrade() implements AdministrationStatement {}

    record AddManager(String address) implements AdministrationStatement {}

    record CancelTicket(long ticketId) implements AdministrationStatement {}

    record AlterTicket(long ticketId, List<Option> options) implements AdministrationStatement {}

    /** {@code CANCEL TICKETS WHERE}, with the source text of a condition on {@code gangway.tickets}. */
    record CancelTickets(String conditionText) implements AdministrationStatement {}

    /** {@code ERASE TICKETS WHERE}, with the source text of a condition on {@code gangway.tickets}. */
    record EraseTickets(String conditionText) implements AdministrationStatement {}

    /** {@code ALTER USER} with {@code SET} or {@code RESET}. */
    record AlterUserSetting(String name, SessionStatement change) implements AdministrationStatement {}

    /** {@code GRANT} or {@code REVOKE} of {@code CREATE ON DATABASE}. */
    record ChangeSchemaCreation(boolean isGrant, List<String> teams) implements AdministrationStatement {}
}
