package gangway.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.control.ticket.RequestRecord;
import gangway.control.ticket.RequestRecord.StatementRun;
import gangway.control.ticket.StatementDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The digests and command tags of a transaction's writes and schema changes, in order. */
final class StatementLog {
    /** Beyond this many runs, statements with equal tags share one, so that a batch of inserts has a small record. A summary needs only the last run. */
    private static final int SEPARATE_RUN_COUNT = 16;

    /** The digest of the first statement is encoded in two bytes. */
    private static final int FIRST_DIGEST_MASK = (1 << 14) - 1;

    private static final long EMPTY_KIND_DIGEST = 1;

    /** A committed transaction. With a summary, {@code runs} has all its statements as one. */
    record Original(RequestRecord request, @Nullable StatementSummary summary, List<StatementRun> runs) {
        static Original fromRequest(RequestRecord request) {
            if (request.summary() == null) {
                return new Original(request, null, request.statements());
            }
            StatementSummary summary = StatementSummary.decodeSummary(request.summary());
            return new Original(
                    request,
                    summary,
                    List.of(new StatementRun("", summary.tags().countStatements(), summary.digest())));
        }
    }

    private final List<StatementRun> runs = new ArrayList<>();

    private CommandTags tags = new CommandTags();
    private int firstDigest;
    private long parameterKindDigest = EMPTY_KIND_DIGEST;

    /** The hash of a statement has only the boxed values, among which a date or a time equals an integer. */
    void addParameterKinds(List<DataType> types, List<@Nullable Object> values) {
        for (int index = 0; index < types.size(); index++) {
            TypeKind kind = requireNonNullElse(types.get(index).elementType(), types.get(index))
                    .kind();
            // The type that a driver gives to a NULL can depend on the connection's earlier statements.
            boolean isAmbiguous = values.get(index) != null && (kind.hasDate() || kind == TypeKind.TIME);
            parameterKindDigest = StatementDigest.combineHashes(parameterKindDigest, isAmbiguous ? kind.getOid() : 0);
        }
    }

    void addStatement(String sql, long statementHash, String tag) {
        long digest = StatementDigest.combineHashes(
                runs.isEmpty() ? 0 : runs.getLast().digest(), statementHash);
        long endIndex = countStatements(runs) + 1;
        tags.addTag(sql, tag);
        if (runs.isEmpty()) {
            firstDigest = (int) digest & FIRST_DIGEST_MASK;
        } else if (ClusterVersion.isActive(2)
                || (runs.size() > SEPARATE_RUN_COUNT && runs.getLast().tag().equals(tag))) {
            runs.removeLast();
        }
        runs.add(new StatementRun(tag, endIndex, digest));
    }

    /** Returns the tag of the statement of {@code original} that follows those of this log, or null if there is none. */
    @Nullable
    String findNextTag(String sql, Original original) {
        if (original.summary() != null) {
            return tags.findNextTag(sql, original.summary().tags());
        }
        StatementRun run = findRun(original.request().statements(), countStatements(runs) + 1);
        return run == null ? null : run.tag();
    }

    /** Returns false if this log is known not to be a prefix of {@code original}. Inside a run, that is not known. */
    boolean mayBePrefixOf(Original original) {
        if (runs.isEmpty()) {
            return true;
        }
        StatementRun last = runs.getLast();
        StatementSummary summary = original.summary();
        if (summary != null && summary.firstDigest() != firstDigest) {
            return false;
        }
        StatementRun run = findRun(original.runs(), last.endIndex());
        return run != null && (run.endIndex() > last.endIndex() || run.digest() == last.digest());
    }

    /** Returns whether {@code original} has the same statements, with parameters of the same kinds. */
    boolean hasSameStatements(Original original) {
        long recordedKindDigest = original.request().parameterKindDigest();
        boolean hasSameKinds = original.summary() != null
                ? original.summary().parameterKindDigest() == (int) parameterKindDigest
                : recordedKindDigest == 0 || recordedKindDigest == parameterKindDigest;
        return hasSameKinds && countStatements(runs) == countStatements(original.runs()) && mayBePrefixOf(original);
    }

    List<StatementRun> listRuns() {
        return List.copyOf(runs);
    }

    long getParameterKindDigest() {
        return parameterKindDigest;
    }

    StatementSummary createSummary(long idDigest) {
        return new StatementSummary(
                runs.isEmpty() ? 0 : runs.getLast().digest(), firstDigest, (int) parameterKindDigest, idDigest, tags);
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    void clear() {
        runs.clear();
        tags = new CommandTags();
        parameterKindDigest = EMPTY_KIND_DIGEST;
    }

    private static long countStatements(List<StatementRun> statementRuns) {
        return statementRuns.isEmpty() ? 0 : statementRuns.getLast().endIndex();
    }

    /** Returns the run of the statement with {@code statementNumber}, which counts from 1. */
    private static @Nullable StatementRun findRun(List<StatementRun> statementRuns, long statementNumber) {
        int index = Collections.binarySearch(Lists.transform(statementRuns, StatementRun::endIndex), statementNumber);
        return Iterables.get(statementRuns, index < 0 ? -index - 1 : index, null);
    }
}
