package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The boxed arguments of a server function. The getters require a value that is not NULL. */
public record FunctionArguments(List<@Nullable Object> values) {
    public int getCount() {
        return values.size();
    }

    boolean isNull(int index) {
        return values.get(index) == null;
    }

    boolean isString(int index) {
        return values.get(index) instanceof String;
    }

    public String getString(int index) {
        return (String) requireNonNull(values.get(index));
    }

    public int getInt(int index) {
        return (int) getLong(index);
    }

    public long getLong(int index) {
        return (Long) requireNonNull(values.get(index));
    }

    public boolean getBoolean(int index) {
        return (Boolean) requireNonNull(values.get(index));
    }
}
