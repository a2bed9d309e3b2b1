package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about teams, users, privileges, nodes or tickets. */
public sealed interface AdministrationStatement extends Statement {
    record CreateTeam(String name, boolean ifNotExists, List<Option> options) implements AdministrationStatement {}

    record AlterTeam(String name, List<Option> options) implements AdministrationStatement {}

    /** {@code ALTER TEAM ... PAUSE} or {@code RESUME}. */
    record PauseTeam(String name, boolean isPaused) implements AdministrationStatement {}

    record DropTeam(String name, boolean ifExists) implements AdministrationStatement {}

    record CreateUser(String name, UserAttributes attributes) implements AdministrationStatement {}

    record AlterUser(String name, UserAttributes attributes) implements AdministrationStatement {}

    /** The attributes that were written: {@code PASSWORD}, {@code TEAM a, b} and {@code [NO]SUPERUSER}. */
    record UserAttributes(
            @Nullable String password,
            List<String> teams,
            @Nullable Boolean isAdministrator) {
        /** Omits the password. */
        @Override
        public String toString() {
            return "UserAttributes[teams=" + teams + ", isAdministrator=" + isAdministrator + "]";
        }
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
            List<String> grantees)
            implements AdministrationStatement {
        ChangePrivileges(
                boolean isGrant,
                List<String> privileges,
                PrivilegeTarget target,
                List<ObjectName> objects,
                List<String> grantees) {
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

    /** {@code GRANT team TO user} or {@code REVOKE team FROM user}. */
    record ChangeMembership(boolean isGrant, List<String> teams, List<String> users)
            implements AdministrationStatement {}

    record CreateLocation(String name, String url, String profile) implements AdministrationStatement {}

    record DropLocation(String name, boolean ifExists) implements AdministrationStatement {}

    record DrainNode(String name) implements AdministrationStatement {}

    record DropNode(String name) implements AdministrationStatement {}

    record FinalizeUpgrade() implements AdministrationStatement {}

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
