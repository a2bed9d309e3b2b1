package gangway.sql.syntax;

import java.util.List;

/**
 * A type as written.
 *
 * @param name the name in {@code pg_type}: the grammar maps {@code double precision} to {@code float8}, and so on
 * @param modifiers the length, or the precision and scale
 */
public record TypeName(String name, List<Integer> modifiers, boolean isArray, int position) {}
