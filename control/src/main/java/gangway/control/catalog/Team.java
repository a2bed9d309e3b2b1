package gangway.control.catalog;

/**
 * A team. A paused team keeps its tickets and grants, but gets no new grant.
 *
 * @param creationVersion the catalog version that created it, which tells apart the teams that have had this name; 0 if
 *     0.4.0 or an earlier release created it
 */
public record Team(
        String name, TeamSettings settings, boolean isPaused, boolean canCreateSchemas, long creationVersion) {
    public Team(String name, TeamSettings settings, boolean isPaused) {
        this(name, settings, isPaused, false, 0);
    }
}
