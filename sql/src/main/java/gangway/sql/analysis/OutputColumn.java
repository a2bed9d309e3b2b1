package gangway.sql.analysis;

import gangway.columnar.DataType;

/**
 * A column of a query's result.
 *
 * @param tableId the stored table from which the column is copied, or 0 if there is none
 * @param columnId the id of the column in that table
 */
public record OutputColumn(String name, DataType type, long tableId, int columnId) {}
