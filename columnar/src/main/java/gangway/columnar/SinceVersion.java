package gangway.columnar;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record, a trailing record component or an enum constant that a later {@link ClusterVersion} has added. The encoder omits
 * such a component while it is zero, false, empty or null, and refuses to write anything else of a version that is not active.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface SinceVersion {
    int value();
}
