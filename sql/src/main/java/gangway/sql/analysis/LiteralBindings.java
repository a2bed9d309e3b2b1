package gangway.sql.analysis;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.SessionValues;
import gangway.expression.text.TextCodec;
import gangway.sql.syntax.NormalizedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Relates an analyzed statement to the literals of other statements with the same normalized key.
 *
 * @param parameters the literals that became parameters, in parameter order
 * @param pinnedValues by slot, the literals on whose values the analysis depends
 */
public record LiteralBindings(List<LiteralParameter> parameters, Map<Integer, String> pinnedValues) {
    /** A parameter whose value is the literal in {@code slot}, read as {@code type}. */
    public record LiteralParameter(int slot, DataType type) {}

    /** Returns whether the analysis is valid for {@code statement}, which has the same key. */
    public boolean matchesStatement(NormalizedStatement statement) {
        for (Map.Entry<Integer, String> pinned : pinnedValues.entrySet()) {
            if (!statement.literals().get(pinned.getKey()).equals(pinned.getValue())) {
                return false;
            }
        }
        return true;
    }

    /** Returns the boxed values of all parameters: {@code clientValues}, followed by those of the literals. */
    public List<@Nullable Object> bindParameters(
            List<? extends @Nullable Object> clientValues, NormalizedStatement statement, SessionValues session) {
        List<@Nullable Object> values = new ArrayList<>(clientValues);
        for (LiteralParameter parameter : parameters) {
            try {
                values.add(TextCodec.forType(parameter.type(), session)
                        .parseValue(statement.literals().get(parameter.slot())));
            } catch (SqlException exception) {
                int position = Iterables.find(
                                statement.occurrences(), occurrence -> occurrence.slot() == parameter.slot())
                        .position();
                throw new SqlException(exception.getError().withPosition(position), exception);
            }
        }
        return values;
    }
}
