package gangway.migration.v2.catalog;

/** A team. A paused team keeps its tickets and grants, but gets no new grant. */
public record Team(String name, TeamSettings settings, boolean isPaused) {}
