package gangway.coordinator.pgwire;

import java.io.IOException;

/** The client's socket failed or ended, so no error can be reported to it. */
final class ClientDisconnectedException extends RuntimeException {
    ClientDisconnectedException(IOException cause) {
        super(cause);
    }
}
