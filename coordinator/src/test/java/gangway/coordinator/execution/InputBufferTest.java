package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import gangway.node.spool.SpoolSpace;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class InputBufferTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT);

    @Test
    void splitsLargeBatchAndReplaysItForNextAttempt() {
        InputBuffer input = InputBuffer.fromBatches(TYPES, List.of(createBatch(5_000)));
        InputBuffer.Reader firstReader = input.openReader();
        assertThat(firstReader.readPage().rowCount()).isEqualTo(Batch.MAX_ROW_COUNT);
        input.closeReader();

        assertThat(countRows(input.openReader())).isEqualTo(5_000);
        assertThatThrownBy(firstReader::readPage).hasMessageContaining("has ended");
    }

    @Test
    void passesInputBeyondCapacityThroughOnce() {
        InputBuffer input = new InputBuffer(TYPES, 1);
        Thread.startVirtualThread(() -> {
            for (int index = 0; index < 100; index++) {
                input.appendBatch(createBatch(10));
            }
            input.finishInput();
        });

        assertThat(countRows(input.openReader())).isEqualTo(1_000);
        assertThat(input.isReplayable()).isFalse();
    }

    @Test
    void replaysSpooledPagesInOrderWhileClientStillSends(@TempDir Path directory) {
        SpoolSpace space = new SpoolSpace(1 << 20, 1 << 20, directory);
        InputBuffer input = startLargeInput(space);
        InputBuffer.Reader firstReader = input.openReader();
        List<byte[]> firstPages =
                Stream.generate(() -> firstReader.readPage().bytes()).limit(50).toList();
        input.closeReader();
        assertThat(input.isReplayable()).isTrue();

        InputBuffer.Reader secondReader = input.openReader();
        firstPages.forEach(bytes -> assertThat(secondReader.readPage().bytes()).isEqualTo(bytes));
        assertThat(countRows(secondReader))
                .isEqualTo(IntStream.rangeClosed(51, 100).sum());
        assertThat(space.disk().getReservedBytes()).isPositive();
        assertThat(space.memory().getReservedBytes()).isZero();

        input.closeSpool();
        assertThat(space.disk().getReservedBytes()).isZero();
    }

    @Test
    void continuesWithoutSpoolThatLacksSpace(@TempDir Path directory) {
        SpoolSpace space = new SpoolSpace(1 << 20, 1 << 10, directory);
        InputBuffer input = startLargeInput(space);

        assertThat(countRows(input.openReader()))
                .isEqualTo(IntStream.rangeClosed(1, 100).sum());
        assertThat(input.isReplayable()).isFalse();
        assertThat(space.disk().getReservedBytes()).isZero();
        input.closeReader();
        assertThatThrownBy(input.openReader()::readPage).hasMessageContaining("could not keep its input");
    }

    @Test
    void releasesSpoolForRequiredSpaceOfTheSameTeam(@TempDir Path directory) {
        SpoolSpace space = new SpoolSpace(1 << 20, 1 << 20, directory);
        SharedResource.Account result = space.disk().openAccount(new ResourceOwner("finance", _ -> {}));
        SharedResource.Account cursor = space.disk().openAccount(new ResourceOwner("finance", _ -> {}));
        InputBuffer input = startLargeInput(space);
        countRows(input.openReader());
        result.reserve(480 << 10);
        assertThat(input.isReplayable()).isTrue();

        // Together they have 15/16 of the space, which is the most for one team.
        cursor.reserve(480 << 10);

        assertThat(input.isReplayable()).isFalse();
        assertThat(space.disk().getReservedBytes()).isEqualTo(960 << 10);
    }

    /** The pages have 1 to 100 rows. */
    private static InputBuffer startLargeInput(SpoolSpace space) {
        InputBuffer input = new InputBuffer(TYPES, 1);
        input.enableSpool(space, "finance");
        Thread.startVirtualThread(() -> {
            IntStream.rangeClosed(1, 100).forEach(rowCount -> input.appendBatch(createBatch(rowCount)));
            input.finishInput();
        });
        return input;
    }

    @Test
    void failsBlockedClientWithQueryError() {
        InputBuffer input = new InputBuffer(TYPES, 1);
        input.appendBatch(createBatch(10));
        Thread.startVirtualThread(() -> input.discardInput(new SqlError(SqlState.DISK_FULL, "no space")));

        assertThatThrownBy(() -> input.appendBatch(createBatch(10))).hasMessage("no space");
    }

    private static Batch createBatch(int rowCount) {
        return new Batch(rowCount, new LongVector(LongStream.range(0, rowCount).toArray(), null));
    }

    private static int countRows(InputBuffer.Reader reader) {
        int rowCount = 0;
        for (InputBuffer.Page page = reader.readPage(); page != null; page = reader.readPage()) {
            rowCount += page.rowCount();
        }
        return rowCount;
    }
}
