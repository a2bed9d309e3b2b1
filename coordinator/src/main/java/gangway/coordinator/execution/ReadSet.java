package gangway.coordinator.execution;

import gangway.plan.catalog.TableDefinition;
import java.util.List;

/** The tables of a statement's plan, and the committed catalog version at which it ran. */
public record ReadSet(long catalogVersion, List<TableDefinition> tables) {}
