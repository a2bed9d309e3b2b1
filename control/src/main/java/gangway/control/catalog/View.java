package gangway.control.catalog;

import gangway.plan.catalog.ViewDefinition;

/** A view. */
public record View(ViewDefinition definition, ObjectAttributes attributes) {}
