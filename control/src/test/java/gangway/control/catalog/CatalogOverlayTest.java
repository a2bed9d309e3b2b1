package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class CatalogOverlayTest {
    @Test
    void equalsAFreshApplicationAfterAdditionsRollbacksAndNewBases() {
        Random random = new Random(1);
        CatalogOverlay overlay = new CatalogOverlay();
        Catalog base = Catalog.INITIAL;
        List<CatalogChange> changes = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            CatalogChange change = new CatalogChange.CreateSchema("schema_" + step, "owner");
            switch (random.nextInt(6)) {
                case 0 -> base = base.applyChanges(List.of(change));
                case 1 ->
                    changes.subList(random.nextInt(changes.size() + 1), changes.size())
                            .clear();
                case 2 -> changes.addFirst(change);
                default -> changes.add(change);
            }
            Catalog expected = base.applyChanges(changes);

            Catalog actual = overlay.applyChanges(base, changes);

            assertThat(actual.version()).isEqualTo(expected.version());
            assertThat(actual.schemas()).containsExactlyEntriesOf(expected.schemas());
        }
    }
}
