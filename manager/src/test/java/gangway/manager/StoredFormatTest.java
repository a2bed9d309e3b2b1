package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.manager.raft.StoredState;
import gangway.migration.v2.state.ClusterSnapshot;
import gangway.migration.v2.state.LogEntry;
import gangway.rpc.codec.Codec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Compares the types that read a released log and snapshot with {@code stored-format.txt}, which may gain lines but lose none. */
final class StoredFormatTest {
    private static final Path RELEASED_LINES_FILE = Path.of("src/test/resources/stored-format.txt");

    private final Set<Type> visitedTypes = new HashSet<>();
    private final Set<String> lines = new TreeSet<>();

    @Test
    void releasedComponentsAndCasesAreUnchanged() throws Exception {
        describeType(Class.forName("gangway.manager.store.LogFileRecord$Block"));
        describeType(StoredState.class);
        describeType(LogEntry.class);
        describeType(ClusterSnapshot.class);
        Files.write(Path.of("target/stored-format.txt"), lines);

        assertThat(Files.readAllLines(RELEASED_LINES_FILE))
                .isNotEmpty()
                .filteredOn(line -> !lines.contains(line))
                .as("released lines that are missing from target/stored-format.txt")
                .isEmpty();
        if (System.getProperty("gangway.release") != null) {
            Files.write(RELEASED_LINES_FILE, lines);
        }
    }

    private void describeType(Type type) {
        if (type instanceof ParameterizedType generic) {
            Arrays.stream(generic.getActualTypeArguments()).forEach(this::describeType);
        } else if (type instanceof Class<?> plainType
                && plainType.getName().startsWith("gangway.")
                && visitedTypes.add(type)) {
            describeClass(plainType);
        }
    }

    private void describeClass(Class<?> type) {
        if (type.isRecord()) {
            RecordComponent[] components = type.getRecordComponents();
            for (int index = 0; index < components.length; index++) {
                Type componentType = components[index].getGenericType();
                addLine(type, "%02d %s %s".formatted(index, componentType.getTypeName(), components[index].getName()));
                describeType(componentType);
            }
        } else if (type.isEnum()) {
            Arrays.stream(type.getEnumConstants())
                    .forEach(constant -> addLine(type, "= " + ((Enum<?>) constant).name()));
        } else {
            assertThat(type).isSealed();
            for (Class<?> subtype : Codec.listCases(type)) {
                addLine(type, "= " + subtype.getSimpleName());
                describeType(subtype);
            }
        }
    }

    private void addLine(Class<?> type, String description) {
        lines.add((type.getName() + " " + description).replaceAll("\\b[a-z][a-z0-9]*\\.", ""));
    }
}
