package gangway.control.catalog;

import gangway.columnar.SinceVersion;
import gangway.plan.catalog.ViewDefinition;

/**
 * A view.
 *
 * @param bindingMicros the commit that resolved the names of its query; 0 if that preceded cluster version 2
 */
public record View(
        ViewDefinition definition,
        ObjectAttributes attributes,
        @SinceVersion(2) long bindingMicros) {
    public View(ViewDefinition definition, ObjectAttributes attributes) {
        this(definition, attributes, 0);
    }

    View withDefinition(ViewDefinition newDefinition) {
        return new View(newDefinition, attributes, bindingMicros);
    }

    View withAttributes(ObjectAttributes newAttributes) {
        return new View(definition, newAttributes, bindingMicros);
    }
}
