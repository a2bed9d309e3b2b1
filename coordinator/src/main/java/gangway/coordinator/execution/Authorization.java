package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;

/** Checks a statement's user and privileges again when its ticket is granted, which can be hours after its analysis. */
public interface Authorization {
    /** For work that the cluster does for no user. */
    public Authorization INTERNAL = _ -> true;

    /**
     * Throws if the statement may not run on {@code catalog}. Returns false if only a new analysis can tell.
     */
    boolean checkStatement(Catalog catalog);
}
