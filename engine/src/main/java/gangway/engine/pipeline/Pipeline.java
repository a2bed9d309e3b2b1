package gangway.engine.pipeline;

import gangway.columnar.Batch;
import gangway.engine.context.BatchReader;
import org.jspecify.annotations.Nullable;

/**
 * The head of one driver's chain of operators. It creates the chain for the first row, ignores empty batches, and
 * passes a checkpoint for each batch.
 */
public final class Pipeline implements Operator {
    private final OperatorFactory factory;
    private final Driver driver;
    private @Nullable Operator operator;

    public Pipeline(OperatorFactory factory, Driver driver) {
        this.factory = factory;
        this.driver = driver;
    }

    /** Pushes batches from {@code reader} into a new pipeline while it needs them, and finishes it. */
    public static void runPipeline(BatchReader reader, OperatorFactory factory, Driver driver) {
        Pipeline pipeline = new Pipeline(factory, driver);
        transferBatches(reader, pipeline);
        pipeline.finish();
    }

    /** Pushes batches from {@code reader} into {@code operator} while it needs them. */
    public static void transferBatches(BatchReader reader, Operator operator) {
        while (operator.needsInput()) {
            Batch batch = reader.readBatch();
            if (batch == null) {
                return;
            }
            operator.processBatch(batch);
        }
    }

    @Override
    public void processBatch(Batch batch) {
        if (batch.rowCount() > 0) {
            if (operator == null) {
                operator = factory.createOperator(driver);
            }
            operator.processBatch(batch);
        }
        driver.checkpoint();
    }

    @Override
    public boolean needsInput() {
        return operator == null || operator.needsInput();
    }

    @Override
    public void finish() {
        if (operator != null) {
            operator.finish();
        }
    }
}
