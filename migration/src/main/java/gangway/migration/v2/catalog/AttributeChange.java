package gangway.migration.v2.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change of {@link ObjectAttributes}. */
public sealed interface AttributeChange {
    record SetOwner(String owner) implements AttributeChange {}

    record GrantPrivileges(String grantee, Set<Privilege> privileges) implements AttributeChange {}

    record RevokePrivileges(String grantee, Set<Privilege> privileges) implements AttributeChange {}

    /** Sets the comment of a column or of {@link ObjectAttributes#WHOLE_OBJECT}; a null {@code text} removes it. */
    record SetComment(int columnId, @Nullable String text) implements AttributeChange {}
}
