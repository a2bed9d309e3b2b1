package gangway.sql.analysis;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import java.util.List;

/**
 * A column of a query's result.
 *
 * @param tableId the stored table from which the column is copied, or 0 if there is none
 * @param columnId the id of the column in that table
 */
public record OutputColumn(String name, DataType type, long tableId, int columnId) {
    public static boolean haveSameNamesAndTypes(List<OutputColumn> left, List<OutputColumn> right) {
        return Lists.transform(left, OutputColumn::name).equals(Lists.transform(right, OutputColumn::name))
                && Lists.transform(left, OutputColumn::type).equals(Lists.transform(right, OutputColumn::type));
    }
}
