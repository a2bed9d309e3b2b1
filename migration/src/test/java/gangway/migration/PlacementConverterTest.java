package gangway.migration;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Assignment;
import gangway.control.catalog.PlacementGroup;
import gangway.migration.v2.catalog.Replica;
import gangway.migration.v2.catalog.Segment;
import gangway.migration.v2.catalog.Shard;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class PlacementConverterTest {
    private final PlacementConverter converter = new PlacementConverter();

    @Test
    void keepsTheOldReplicaOfAMoveThatOnlyOneTableHasCompleted() {
        Distribution distribution = new Distribution.Hashed(List.of(0), 1);
        long groupId = addTable(1, distribution, new Replica(5, Set.of(), false, 0));
        addTable(2, distribution, new Replica(5, Set.of(20L), false, 0), new Replica(4, Set.of(), true, 0));

        PlacementGroup group = converter.buildGroups().get(groupId);
        assertThat(group.tableCount()).isEqualTo(2);
        assertThat(group.shards().getFirst().assignments())
                .containsExactly(
                        new Assignment(5, false, 0, Long.MAX_VALUE, Map.of(2L, Set.of(20L)), 0),
                        new Assignment(4, true, 0, Long.MAX_VALUE, Map.of(1L, Set.of(10L)), 0));
    }

    @Test
    void groupsTablesWithoutAKeyByTheirWorkers() {
        List<Long> groupIds = LongStream.rangeClosed(1, 4)
                .mapToObj(tableId -> addTable(
                        tableId, new Distribution.Unkeyed(1), new Replica((int) tableId % 2, Set.of(), false, 0)))
                .toList();

        assertThat(groupIds).containsExactly(1L, 2L, 1L, 2L);
        assertThat(converter.buildGroups().get(2L).shards().getFirst().getAssignedWorkers())
                .containsExactly(0);
    }

    /** Adds a table of one shard, whose only write has ten times its id. */
    private long addTable(long tableId, Distribution distribution, Replica... replicas) {
        Shard shard = new Shard(List.of(new Segment(10 * tableId, 1, 0, 1)), List.of(replicas));
        return converter.addTable(
                new TableDefinition(tableId, new QualifiedName("public", "t" + tableId), List.of(), distribution),
                List.of(shard));
    }
}
