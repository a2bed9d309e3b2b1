package gangway.control.worker;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.CatalogChange;
import gangway.control.protocol.ManifestRequest.VerificationState;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.StorageManifest.TableFiles;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ManifestScheduleTest {
    private static final long TABLE_ID = 7;

    private final ManifestSchedule schedule = new ManifestSchedule();

    @Test
    void staysCheckedWhileChangedTablesArePending() {
        applyManifest(List.of(), List.of());
        applyManifest(List.of(), List.of(TABLE_ID));

        assertThat(schedule.createRequest(0).hasComparedFiles()).isTrue();
    }

    @Test
    void isUncheckedUntilADamagedTableIsCompared() {
        applyManifest(List.of(), List.of());
        schedule.requestTable(TABLE_ID);
        applyManifest(List.of(), List.of(TABLE_ID));
        assertThat(schedule.createRequest(0).hasComparedFiles()).isFalse();

        applyManifest(List.of(new TableFiles(TABLE_ID, /* owner= */ null, List.of())), List.of());
        assertThat(schedule.createRequest(0).hasComparedFiles()).isTrue();
    }

    private void applyManifest(List<TableFiles> tables, List<Long> omittedTableIds) {
        var writes = new StorageManifest.WriteStatus(List.of(), List.of(), List.of());
        assertThat(schedule.tryStartManifest(new StorageManifest(
                        0,
                        1,
                        1,
                        tables,
                        StorageManifest.TableRange.ALL,
                        omittedTableIds,
                        true,
                        List.of(),
                        writes,
                        null,
                        List.of(),
                        false)))
                .isTrue();
        var report = new CatalogChange.ReportFiles(0, 1, List.of(), List.of(), List.of());
        schedule.finishManifest(
                new StorageReconciler.Result(
                        report, Set.of(), false, List.of(), false, false, VerificationState.NOT_REQUESTED),
                0);
    }
}
