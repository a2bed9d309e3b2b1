package gangway.control.catalog;

import java.util.List;

/**
 * A team. A paused team keeps its tickets and grants, but gets no new grant.
 *
 * @param creationVersion the catalog version that created it, which tells apart the teams that have had this name; 0 if
 *     0.4.0 or an earlier release created it
 * @param roles the roles that every member has while it acts for the team
 */
public record Team(
        String name,
        TeamSettings settings,
        boolean isPaused,
        boolean canCreateSchemas,
        long creationVersion,
        List<String> roles) {
    public Team(String name, TeamSettings settings, boolean isPaused) {
        this(name, settings, isPaused, false, 0, List.of());
    }

    public Team withRoles(List<String> newRoles) {
        return new Team(name, settings, isPaused, canCreateSchemas, creationVersion, newRoles);
    }
}
