package gangway.formats;

import gangway.expression.text.OutputBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Parses one {@code COPY} stream on several cores, with the rows, order and errors of its {@link CopyReader}. Not
 * thread-safe.
 *
 * <p>It cuts the stream into blocks where a record probably ends, and parses each block speculatively. A result is used
 * only if the preceding input did end with a whole record. Any other block, and one with an error, is parsed again in
 * sequence.
 */
public final class ParallelCopyReader {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int MAX_PENDING_BLOCK_COUNT = 4;

    private record Block(byte[] bytes, CompletableFuture<Optional<CopyReader.ParsedRecords>> speculation) {}

    private final CopyReader reader;
    private final int blockBytes;
    private final OutputBuffer input = new OutputBuffer();
    private final Queue<Block> pendingBlocks = new ArrayDeque<>();

    public ParallelCopyReader(CopyReader reader) {
        this(reader, BLOCK_BYTES);
    }

    ParallelCopyReader(CopyReader reader, int blockBytes) {
        this.reader = reader;
        this.blockBytes = blockBytes;
    }

    /** Consumes the next chunk, which may end anywhere. */
    public void readChunk(byte[] bytes, int offset, int length) {
        int maxSliceLength = 2 * blockBytes;
        for (int start = 0; start < length; start += maxSliceLength) {
            input.writeBytes(bytes, offset + start, Math.min(maxSliceLength, length - start));
            if (input.getLength() >= blockBytes) {
                submitBlock(findBlockEnd());
            }
        }
    }

    /** Ends the input, emits the last batch, and returns the total row count. */
    public long finish() {
        while (!pendingBlocks.isEmpty()) {
            consumeBlock(pendingBlocks.remove());
        }
        reader.readChunk(input.getBytes(), 0, input.getLength());
        return reader.finish();
    }

    /** A text record ends with a newline. Clients that encode binary rows send whole records in each chunk. */
    private int findBlockEnd() {
        for (int end = input.getLength(); end > 0 && !reader.isBinary(); end--) {
            if (input.getBytes()[end - 1] == '\n') {
                return end;
            }
        }
        return input.getLength();
    }

    private void submitBlock(int length) {
        byte[] bytes = Arrays.copyOf(input.getBytes(), length);
        int remainingLength = input.getLength() - length;
        input.truncate(0);
        input.writeBytes(input.getBytes(), length, remainingLength);
        pendingBlocks.add(new Block(bytes, CompletableFuture.supplyAsync(() -> reader.tryParseRecords(bytes))));
        if (pendingBlocks.size() > MAX_PENDING_BLOCK_COUNT) {
            consumeBlock(pendingBlocks.remove());
        }
    }

    private void consumeBlock(Block block) {
        Optional<CopyReader.ParsedRecords> records =
                reader.isBetweenRecords() ? block.speculation().join() : Optional.empty();
        records.ifPresentOrElse(reader::acceptRecords, () -> reader.readChunk(block.bytes(), 0, block.bytes().length));
    }
}
