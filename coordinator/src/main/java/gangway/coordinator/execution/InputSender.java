package gangway.coordinator.execution;

import gangway.control.query.FailureCause;
import gangway.rpc.stream.OutboundStream;
import gangway.rpc.stream.PageFragments;
import gangway.rpc.stream.Waiter;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A thread that sends the coordinator's rows to the worker that reads them in one attempt. */
final class InputSender implements Waiter {
    private final PageReader input;
    private final OutboundStream stream;
    private final Semaphore wakeUps = new Semaphore(0);

    private InputSender(PageReader input, OutboundStream stream) {
        this.input = input;
        this.stream = stream;
    }

    static InputSender start(PageReader input, OutboundStream stream, Consumer<FailureCause> onFailure) {
        InputSender sender = new InputSender(input, stream);

        Thread.startVirtualThread(() -> {
            try {
                for (InputBuffer.Page page = input.readPage(); page != null; page = input.readPage()) {
                    PageFragments.splitPage(
                            page.bytes(), page.rowCount(), (part, count) -> stream.addPage(part, count, sender));
                }
                stream.finish();
            } catch (RuntimeException | Error exception) {
                onFailure.accept(FailureCause.fromThrowable(exception));
            }
        });
        return sender;
    }

    OutboundStream getStream() {
        return stream;
    }

    boolean isRepeatable() {
        return input.isRepeatable();
    }

    void stop() {
        input.close();
        stream.close();
    }

    @Override
    public void suspend(Reason reason) {
        wakeUps.acquireUninterruptibly();
    }

    @Override
    public void resume() {
        wakeUps.release();
    }
}
