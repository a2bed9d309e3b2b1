package gangway.worker.task;

import gangway.columnar.BatchDecoder;
import gangway.engine.context.BatchReader;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.rpc.stream.Waiter;
import gangway.worker.exchange.ExchangeInput;

/** Presents the pages of an exchange to the engine as batches. */
record ExchangeSource(ExchangeInput input) implements BatchSource {
    @Override
    public BatchReader openReader(DriverContext driver) {
        Waiter waiter = (DriverThread) driver;
        BatchDecoder decoder = new BatchDecoder();
        return () -> {
            byte[] page = input.takePage(waiter);
            return page == null ? null : decoder.decodeBatch(page);
        };
    }

    @Override
    public void finishReading() {
        input.stopProducers();
    }
}
