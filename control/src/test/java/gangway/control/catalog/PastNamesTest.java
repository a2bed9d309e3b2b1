package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A view without a binding time reads {@code live}, which is now the table 1, and was the table 2 in the snapshot. */
class PastNamesTest {
    private static final QualifiedName LIVE = new QualifiedName("public", "live");
    private static final QualifiedName STANDBY = new QualifiedName("public", "standby");

    private final NamedSnapshot snapshot =
            new NamedSnapshot("close", "team", 100, new long[] {1, 2}, Map.of(STANDBY, 1L, LIVE, 2L));
    private final PastNames names = new PastNames(
            new View(
                    new ViewDefinition(
                            3, new QualifiedName("public", "report"), List.of(), "", List.of(), List.of(LIVE)),
                    new ObjectAttributes("team")),
            snapshot.timeMicros());

    @Test
    void keepsItsTableThroughRecordedRenames() {
        assertThat(names.findTableId(LIVE, 1L, snapshot.tableIdsByName()::get)).isEqualTo(1);
        assertThat(names.findSnapshotTableId(LIVE, 1L, STANDBY, snapshot)).isEqualTo(1);
    }

    @Test
    void readsNoOtherTableIfTheSnapshotLacksItsOwn() {
        NamedSnapshot partial = new NamedSnapshot("close", "team", 100, new long[] {2}, Map.of(LIVE, 2L));

        assertThat(names.findSnapshotTableId(LIVE, 1L, STANDBY, partial)).isNull();
    }

    @Test
    void followsTheNameAfterAnUnrecordedRename() {
        assertThat(names.findSnapshotTableId(LIVE, 1L, LIVE, snapshot)).isEqualTo(2);
    }
}
