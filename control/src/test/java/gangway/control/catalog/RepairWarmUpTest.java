package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RepairWarmUpTest {
    @Test
    void completesTheMoveOfAShard() {
        Catalog catalog = new RepairWarmUp().replaceWorker();

        assertThat(catalog.getShard(1, 0).replicas())
                .allMatch(Replica::isInSync)
                .extracting(Replica::workerIndex)
                .containsExactly(1, 2, 3);
    }
}
