package gangway.engine.pipeline;

/** Creates one driver's instance of an operator and of the operators after it. Called from any driver, any number of times. */
@FunctionalInterface
public interface OperatorFactory {
    Operator createOperator(Driver driver);
}
