package gangway.migration.v2.state;

/**
 * One boot of a coordinator process.
 *
 * @param bootId a random number that the process draws when it starts
 */
public record CoordinatorIdentity(String name, long bootId, String address) {}
