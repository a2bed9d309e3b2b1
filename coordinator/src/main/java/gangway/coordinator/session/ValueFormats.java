package gangway.coordinator.session;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.List;

/** Which values of a row or parameter list are binary: none, all as the one flag says, or each as its own flag says. */
public record ValueFormats(List<Boolean> binaryFlags) {
    public static final ValueFormats TEXT = new ValueFormats(List.of());

    public boolean isBinary(int valueIndex) {
        return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : valueIndex);
    }

    public void requireValueCount(int valueCount) {
        if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message has %s format codes for %s values".formatted(binaryFlags.size(), valueCount));
        }
    }
}
