package gangway.expression.evaluation;

/**
 * An operand of a conditional form.
 *
 * @param isEager whether it is cheap and cannot fail, so that evaluating all rows costs less than excluding some
 */
record Operand(Node node, boolean isEager) {}
