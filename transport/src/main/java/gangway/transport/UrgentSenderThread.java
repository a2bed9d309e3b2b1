package gangway.transport;

/** A daemon thread that writes its frames itself, so that they do not wait for the handlers of a busy I/O thread. */
public final class UrgentSenderThread extends Thread {
    public UrgentSenderThread(Runnable task, String name) {
        super(task, name);
        setDaemon(true);
    }
}
