package gangway.migration.v2.catalog;

/** A view. */
public record View(ViewDefinition definition, ObjectAttributes attributes) {}
