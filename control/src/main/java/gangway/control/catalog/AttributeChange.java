package gangway.control.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change of {@link ObjectAttributes}. */
public sealed interface AttributeChange {
    /**
     * Sets the owner, who takes over the previous owner's revocations.
     *
     * @param ownerPrivileges the privileges whose grants to either owner become the new owner's own; empty up to 0.5.0
     */
    record SetOwner(String owner, Set<Privilege> ownerPrivileges) implements AttributeChange {
        public SetOwner(String owner) {
            this(owner, Set.of());
        }
    }

    /** {@code affectsOwner} is as in {@link RevokePrivileges}. */
    record GrantPrivileges(String grantee, Set<Privilege> privileges, boolean affectsOwner) implements AttributeChange {
        public GrantPrivileges(String grantee, Set<Privilege> privileges) {
            this(grantee, privileges, false);
        }
    }

    /**
     * Takes privileges from {@code grantee}.
     *
     * @param affectsOwner whether it changes what {@code grantee} has as the owner; false for default privileges, and up to 0.5.0
     */
    record RevokePrivileges(String grantee, Set<Privilege> privileges, boolean affectsOwner)
            implements AttributeChange {
        public RevokePrivileges(String grantee, Set<Privilege> privileges) {
            this(grantee, privileges, false);
        }
    }

    /** Sets the comment of a column or of {@link ObjectAttributes#WHOLE_OBJECT}; a null {@code text} removes it. */
    record SetComment(int columnId, @Nullable String text) implements AttributeChange {}

    record SetSequenceValue(int sequenceId, long lastValue) implements AttributeChange {}

    /** Fails with SQLSTATE 40001 unless the last value is {@code expectedValue}, which is null for an unused sequence. */
    record AdvanceSequence(int sequenceId, @Nullable Long expectedValue, long lastValue) implements AttributeChange {}
}
