package gangway.plan.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewDefinitionTest {
    private static final QualifiedName NODES = new QualifiedName("gangway", "nodes");

    private static final ViewDefinition VIEW = new ViewDefinition(
            1,
            new QualifiedName("public", "inventory"),
            List.of(),
            "SELECT n.*, 'rack' FROM gangway.nodes n",
            List.of("public"),
            List.of(NODES),
            List.of(NODES),
            List.of(ImmutableMap.of(0, "name", 1, "address")));

    @Test
    void omitsColumnsThatALaterReleaseAddedToASystemTable() {
        assertThat(VIEW.getOriginalColumnNames(createNodesTable("name", "state", "address", "version")))
                .containsExactly(entry(0, "name"), entry(2, "address"));
    }

    @Test
    void keepsThePositionOfARemovedSystemColumn() {
        Map<Integer, String> names = VIEW.getOriginalColumnNames(createNodesTable("address"));

        assertThat(names.values()).containsExactly("name", "address");
        assertThat(names).containsEntry(0, "address");
    }

    private static VirtualTableDefinition createNodesTable(String... columnNames) {
        return new VirtualTableDefinition(
                NODES,
                IntStream.range(0, columnNames.length)
                        .mapToObj(id -> new ColumnDefinition(id, columnNames[id], DataType.TEXT, true))
                        .toList());
    }
}
