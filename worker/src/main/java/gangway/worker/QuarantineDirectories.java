package gangway.worker;

import com.google.common.io.MoreFiles;
import gangway.control.protocol.ErasureProgress;
import gangway.rpc.RpcEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Names the directories whose rows no erasure reaches, because only an operator deletes them. */
final class QuarantineDirectories {
    private QuarantineDirectories() {}

    static void answerErasureRequests(RpcEndpoint endpoint, Path dataDirectory) {
        endpoint.onBlockingRequest(
                ErasureProgress.Request.class,
                (_, _) -> new ErasureProgress(Long.MAX_VALUE, listDirectories(dataDirectory)));
    }

    private static List<String> listDirectories(Path dataDirectory) {
        try {
            return MoreFiles.listFiles(dataDirectory).stream()
                    .filter(path -> path.getFileName().toString().matches("quarantine(-.*)?"))
                    .map(Path::toString)
                    .sorted()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
