package gangway.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import org.junit.jupiter.api.Test;

class BatchRowStreamTest {
    @Test
    void continuesAfterACompleteFetch() {
        RowStream stream = new BatchRowStream(new Batch(10));

        assertThat(stream.readRows(4, (_, _) -> {})).isEqualTo(4);
        assertThat(stream.readRows(RowStream.ALL_ROWS, (_, _) -> {})).isEqualTo(6);
        assertThat(stream.readRows(RowStream.ALL_ROWS, (_, _) -> {})).isZero();
    }

    @Test
    void refusesToContinueAfterAFailedFetch() {
        RowStream stream = new BatchRowStream(new Batch(10));
        SqlException cancellation = new SqlException(SqlState.QUERY_CANCELED, "canceled");

        assertThatThrownBy(() -> stream.readRows(8, (_, rowIndex) -> {
                    if (rowIndex == 5) {
                        throw cancellation;
                    }
                }))
                .isSameAs(cancellation);

        assertThatThrownBy(() -> stream.readRows(8, (_, _) -> {}))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        exception ->
                                assertThat(exception.getState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE));
    }
}
