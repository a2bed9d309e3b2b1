package gangway.tests.isolation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One way in which a team overloads the cluster. */
record Overload(String name, Consumer<NoisyTeam> starter) {
    /** Multiplies the number of clients, and separately each size. */
    static final double SCALE = Double.parseDouble(System.getProperty("gangway.test.overloadScale", "0.1"));

    /** Collects overloads. */
    static final class Builder {
        private final List<Overload> overloads = new ArrayList<>();

        /** Adds {@code clientCount} clients, times the scale, that each execute {@code sql} once. */
        void addSql(String name, int clientCount, String sql) {
            addClient(name, clientCount, (statement, _) -> statement.execute(sql));
        }

        /** Like {@link #addSql}. Above scale 1, a second overload multiplies {@code size} instead of the clients. */
        void addSizedSql(String name, int clientCount, int size, IntFunction<String> sqlBySize) {
            addSql(name, clientCount, sqlBySize.apply(size));
            if (SCALE > 1) {
                overloads.add(new Overload(name + " at size " + scaleCount(size), team -> {
                    String sql = sqlBySize.apply(scaleCount(size));
                    team.startClients(clientCount, (statement, _) -> statement.execute(sql));
                }));
            }
        }

        void addClient(String name, int clientCount, NoisyTeam.Client client) {
            overloads.add(new Overload(name, team -> team.startClients(scaleCount(clientCount), client)));
        }

        void addDetached(String name, int statementCount, String sql) {
            overloads.add(new Overload(
                    name, team -> team.startClients(scaleCount(statementCount), (_, _) -> team.submitDetached(sql))));
        }

        List<Overload> build() {
            return List.copyOf(overloads);
        }
    }

    static int scaleCount(int count) {
        return (int) Math.ceil(count * SCALE);
    }

    static String joinItems(int itemCount, String separator, String itemFormat) {
        return IntStream.range(0, itemCount).mapToObj(itemFormat::formatted).collect(Collectors.joining(separator));
    }

    @Override
    public String toString() {
        return name;
    }
}
