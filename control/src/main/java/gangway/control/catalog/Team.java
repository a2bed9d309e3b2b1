package gangway.control.catalog;

/** A team. A paused team keeps its tickets and grants, but gets no new grant. */
public record Team(String name, TeamSettings settings, boolean isPaused, boolean canCreateSchemas) {
    public Team(String name, TeamSettings settings, boolean isPaused) {
        this(name, settings, isPaused, false);
    }
}
