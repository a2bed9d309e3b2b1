package gangway.coordinator.execution;

import gangway.rpc.query.OutboundStream;
import gangway.rpc.query.QueryFailure;
import gangway.rpc.query.Waiter;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A thread that sends the client's rows to the worker that reads them in one attempt. */
final class InputSender implements Waiter {
    private final InputBuffer input;
    private final OutboundStream stream;
    private final Semaphore wakeUps = new Semaphore(0);

    private InputSender(InputBuffer input, OutboundStream stream) {
        this.input = input;
        this.stream = stream;
    }

    static InputSender start(InputBuffer input, OutboundStream stream, Consumer<QueryFailure> onFailure) {
        InputSender sender = new InputSender(input, stream);
        InputBuffer.Reader reader = input.openReader();
        Thread.startVirtualThread(() -> {
            try {
                for (InputBuffer.Page page = reader.readPage(); page != null; page = reader.readPage()) {
                    stream.addPage(page.bytes(), page.rowCount(), sender);
                }
                stream.finish();
            } catch (RuntimeException | Error exception) {
                onFailure.accept(QueryFailure.fromThrowable(exception));
            }
        });
        return sender;
    }

    OutboundStream getStream() {
        return stream;
    }

    void stop() {
        input.closeReader();
        stream.close();
    }

    @Override
    public void suspend() {
        wakeUps.acquireUninterruptibly();
    }

    @Override
    public void resume() {
        wakeUps.release();
    }
}
