package gangway.expression.function;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import java.util.List;

/** An aggregate or window function with its coerced arguments and its result type. */
public record ResolvedCall<F>(F function, List<Expression> arguments, DataType type) {}
