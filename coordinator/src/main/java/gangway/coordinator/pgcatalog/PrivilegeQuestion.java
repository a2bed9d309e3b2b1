package gangway.coordinator.pgcatalog;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.User;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import java.util.function.BiPredicate;

/**
 * The arguments of a function such as {@code has_table_privilege}.
 *
 * @param access that of the role in the optional first argument, or else of the caller
 * @param arguments the other arguments, of which the last lists privileges
 */
record PrivilegeQuestion(AccessControl access, FunctionArguments arguments) {
    private static final ImmutableSet<String> UNSUPPORTED_PRIVILEGES =
            ImmutableSet.of("MAINTAIN", "REFERENCES", "TRIGGER");

    static PrivilegeQuestion parseArguments(AccessControl caller, FunctionArguments arguments, int requiredCount) {
        return arguments.getCount() == requiredCount
                ? new PrivilegeQuestion(caller, arguments)
                : new PrivilegeQuestion(
                        getAccess(caller, arguments.getString(0)),
                        new FunctionArguments(arguments.values().subList(1, arguments.getCount())));
    }

    private static AccessControl getAccess(AccessControl caller, String role) {
        User user = caller.catalog().users().get(role);
        if (user == null && !caller.catalog().teams().containsKey(role) && !role.equals(ObjectAttributes.PUBLIC)) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(role));
        }
        Identity identity = user == null ? Identity.fromTeam(role) : Identity.fromUser(user);
        return new AccessControl(identity, caller.catalog(), caller.isLocalCluster());
    }

    boolean hasAnyPrivilege(BiPredicate<AccessControl, Privilege> isGranted) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(Ascii.toUpperCase(arguments.getString(arguments.getCount() - 1)))
                .filter(name -> !UNSUPPORTED_PRIVILEGES.contains(name))
                .map(name -> Enums.getIfPresent(Privilege.class, name)
                        .toJavaUtil()
                        .orElseThrow(() -> new SqlException(
                                SqlState.INVALID_PARAMETER_VALUE,
                                "unrecognized privilege type: \"%s\"".formatted(name))))
                .anyMatch(privilege -> isGranted.test(access, privilege));
    }
}
