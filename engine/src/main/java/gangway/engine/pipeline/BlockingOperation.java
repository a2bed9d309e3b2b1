package gangway.engine.pipeline;

import java.util.List;

/**
 * An operation that emits rows only after its last input.
 *
 * @param outputSteps they run in order, after every collector has finished
 */
public record BlockingOperation(OperatorFactory collector, List<Step> outputSteps) {}
