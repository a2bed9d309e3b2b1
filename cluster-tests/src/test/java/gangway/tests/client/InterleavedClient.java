package gangway.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.tests.client.TransactionGenerator.ModelStatement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** One connection of {@link InterleavedTransactionTest}. Each step sends one statement, and compares its reply with the model. */
final class InterleavedClient implements AutoCloseable {
    private static final String CONFLICT = "E:40001";
    private static final int MAX_RETRY_COUNT = 5;

    /**
     * A transaction.
     *
     * @param requestId null if it has none
     * @param statements end with the one that commits or rolls back
     * @param replies those of the run that committed, or of the current run
     */
    private record Script(
            String requestId, boolean isRepeatableRead, List<ModelStatement> statements, List<String> replies) {}

    private final int port;
    private final FairTeam.Login login;
    private final String schema;
    private final String name;
    private final Random random;
    private final ModelDatabase committed;
    private final List<String> transcript;
    private final List<Script> committedScripts = new ArrayList<>();
    private WireClient wire;
    private Script script;
    private ModelTransaction model;
    private int nextIndex;
    private boolean isRepeat;

    InterleavedClient(
            int port,
            FairTeam.Login login,
            String schema,
            String name,
            Random random,
            ModelDatabase committed,
            List<String> transcript)
            throws IOException {
        this.port = port;
        this.login = login;
        this.schema = schema;
        this.name = name;
        this.random = random;
        this.committed = committed;
        this.transcript = transcript;
        connect();
    }

    boolean hasOpenTransaction() {
        return script != null;
    }

    void runStep() throws IOException {
        if (script == null) {
            isRepeat = !committedScripts.isEmpty() && random.nextInt(5) == 0;
            script = isRepeat ? committedScripts.get(random.nextInt(committedScripts.size())) : drawScript();
            model = new ModelTransaction(committed, script.isRepeatableRead());
            nextIndex = 0;
            if (login.priorityRandom() != null) {
                assertThat(sendSql("SET gangway.priority = " + FairTeam.drawPriority(login.priorityRandom())))
                        .isEqualTo("SET");
            }
        }
        ModelStatement statement = script.statements().get(nextIndex++);
        boolean isLast = nextIndex == script.statements().size();
        boolean hasSucceeded = true;
        if (isRepeat) {
            hasSucceeded = repeatStatement(statement);
        } else if (statement.sql().equals("COMMIT") && script.requestId() != null && random.nextInt(3) == 0) {
            commitWithLostReply();
        } else {
            hasSucceeded = runStatement(statement, isLast && !statement.sql().equals("ROLLBACK"));
        }
        if (!hasSucceeded) {
            sendSql("ROLLBACK");
        }
        if (isLast || !hasSucceeded) {
            script = null;
        }
    }

    /** Returns the command tag, the value of a query, or {@code E:} and the SQLSTATE. */
    String sendSql(String sql) throws IOException {
        return sendStatement(new ModelStatement(sql, null));
    }

    @Override
    public void close() throws IOException {
        wire.close();
    }

    private boolean runStatement(ModelStatement statement, boolean isCommit) throws IOException {
        // The view of a transaction that must fail is undefined, until a rollback to a savepoint removes the cause.
        String expectedReply = model.mustFail() && !statement.sql().matches("(SAVEPOINT|ROLLBACK TO) .*")
                ? null
                : statement.model().apply(model);
        String reply = sendStatement(statement);
        if (reply.equals(CONFLICT)) {
            assertThat(model.mayFail()).as("40001 has a cause").isTrue();
            return false;
        }
        assertThat(reply).doesNotStartWith("E:").isEqualTo(requireNonNullElse(expectedReply, reply));
        script.replies().add(reply);
        if (isCommit) {
            commitModel();
            if (script.requestId() != null) {
                committedScripts.add(script);
            }
        }
        return true;
    }

    /** Until its id is set, a repeat is an ordinary transaction. It never changes the model. */
    private boolean repeatStatement(ModelStatement statement) throws IOException {
        boolean hasId = script.statements().subList(0, nextIndex - 1).stream()
                .anyMatch(earlier -> earlier.sql().startsWith("SET"));
        String reply = sendStatement(statement);
        if (!hasId && reply.equals(CONFLICT)) {
            return false;
        }
        if (!hasId && reply.equals("E:42701") && statement.sql().contains(" ADD ")) {
            return false;
        }
        assertThat(reply).doesNotStartWith("E:");
        if (hasId && !statement.isQuery()) {
            assertThat(reply).as("tag of a repeat").isEqualTo(script.replies().get(nextIndex - 1));
        } else if (hasId && !script.isRepeatableRead()) {
            assertThat(reply).as("read of a repeat").isEqualTo(statement.model().apply(model));
        }
        return true;
    }

    /** Disconnects after {@code COMMIT}, and retries at once. The table {@code commits} tells which run took effect. */
    private void commitWithLostReply() throws IOException {
        String originalProcessId = Integer.toString(Ints.fromByteArray(wire.getBackendKey()));
        if (random.nextInt(4) > 0) {
            wire.sendMessage('Q', "COMMIT");
        }
        wire.close();
        connect();
        transcript.add(name + ": lost the connection at COMMIT");
        for (int retryCount = 1; !tryScript(); retryCount++) {
            assertThat(retryCount).isLessThan(MAX_RETRY_COUNT);
            sendSql("ROLLBACK");
        }
        String processIds =
                sendSql("SELECT coalesce(string_agg(process_id::text, ' '), '') FROM commits WHERE request_id = '%s'"
                        .formatted(script.requestId()));
        assertThat(processIds).as("one run has committed").matches("-?[0-9]+");
        if (!processIds.equals(originalProcessId)) {
            model = new ModelTransaction(committed, false);
            for (ModelStatement statement : script.statements()) {
                var _ = statement.model().apply(model);
            }
        }
        commitModel();
    }

    /** The original may commit at any point of this run, which then conflicts or finds its own column. */
    private boolean tryScript() throws IOException {
        sendSql(formatSetId(script.requestId()));
        for (ModelStatement statement : script.statements()) {
            String reply = sendStatement(statement);
            if (reply.startsWith("E:")) {
                assertThat(reply).isIn(CONFLICT, "E:42701");
                return false;
            }
        }
        return true;
    }

    private void commitModel() {
        assertThat(model.mustFail())
                .as("the commit loses or duplicates another's write")
                .isFalse();
        model.commit();
    }

    private Script drawScript() {
        TransactionGenerator generator = new TransactionGenerator(random, committed.hasKeys());
        if (random.nextInt(3) == 0) {
            return new Script(null, false, List.of(generator.drawStatement()), new ArrayList<>());
        }
        boolean isRepeatableRead = random.nextInt(4) == 0;
        List<ModelStatement> statements = Lists.newArrayList(
                createControl(isRepeatableRead ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN", "BEGIN"));
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            statements.addAll(generator.drawSequence("spare_" + name));
        }
        String requestId = random.nextBoolean() ? null : schema + "-" + transcript.size();
        if (requestId != null) {
            statements.add(createControl(
                    "INSERT INTO commits VALUES ('%s', pg_backend_pid())".formatted(requestId), "INSERT 0 1"));
            statements.add(
                    random.nextBoolean() ? 0 : random.nextInt(statements.size() + 1),
                    createControl(formatSetId(requestId), "SET"));
        }
        String ending = random.nextInt(10) == 0 ? "ROLLBACK" : "COMMIT";
        statements.add(createControl(ending, ending));
        return new Script(requestId, isRepeatableRead, statements, new ArrayList<>());
    }

    private static ModelStatement createControl(String sql, String tag) {
        return new ModelStatement(sql, _ -> tag);
    }

    private static String formatSetId(String requestId) {
        return "SET gangway.request_id = '%s'".formatted(requestId);
    }

    private String sendStatement(ModelStatement statement) throws IOException {
        List<String> replies = wire.runQuery(statement.sql());
        if (replies.getLast().equals("G")) {
            wire.sendMessage('d', (Object) statement.copyData().getBytes(UTF_8));
            wire.sendMessage('c');
            replies = wire.readReplies();
        }
        String outcome = Iterables.find(replies.reversed(), reply -> reply.startsWith("E:") || reply.startsWith("C:"));
        if (outcome.startsWith("C:")) {
            outcome = statement.isQuery() ? wire.getLastValue() : outcome.substring("C:".length());
        }
        transcript.add("%s: %s -> %s".formatted(name, statement.sql(), outcome));
        return outcome;
    }

    private void connect() throws IOException {
        wire = WireClient.openSession(port, login.userName());
        wire.runQuery("SET search_path = " + schema);
    }
}
