package gangway.rpc.query;

import gangway.control.catalog.FileId;
import java.util.List;

/** Asks a worker to read {@code files} from its disk and to verify their checksums. */
public record VerifyFiles(List<FileId> files) {
    /** The reply: the files that are missing or damaged. */
    public record LostFiles(List<FileId> files) {}
}
