package gangway.coordinator.external;

import com.google.common.collect.Lists;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Privilege;
import gangway.coordinator.execution.ExternalPlanner;
import gangway.coordinator.query.ExternalTickets;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.expression.Expression;
import gangway.formats.file.LakeTables;
import gangway.formats.file.LoadException;
import gangway.objectstore.ObjectStore;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.external.ExternalUnit.ParquetSplit;
import gangway.plan.external.ExternalWork;
import gangway.plan.external.StoredObject;
import gangway.plan.node.PlanNode;
import gangway.planner.ExternalPlans;
import gangway.sql.analysis.Analyzer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * One {@code COPY FROM} object storage. It lists the objects once, and every attempt reads exactly those versions of them, as one
 * write.
 */
public final class ObjectImport {
    private static final int MAX_LISTED_COUNT = 1_000_000;
    private static final long HEAP_BYTES_PER_OBJECT = 300;

    /** Each worker gets several splits, so that its drivers can share them. */
    private static final int SPLITS_PER_WORKER = 16;

    private static final long MIN_SPLIT_BYTES = 2 << 20;
    private static final long MAX_SPLIT_BYTES = 64 << 20;

    /** These estimates assume the usual compression. They decide threads and the shards of a table without a key. */
    private static final double STORED_BYTES_PER_VALUE = 2;

    private static final double CPU_NANOS_PER_BYTE = 40;

    private final SessionState session;
    private final ExternalTickets tickets;
    private final LocationPath path;

    public ObjectImport(SessionState session, ExternalTickets tickets, String url) {
        this.session = session;
        this.tickets = tickets;
        path = LocationPath.resolveUrl(session, url, Privilege.READ);
    }

    /** Adds the rows to the transaction, and returns their number. Files may fill {@code columns}, and the others get their defaults. */
    public long loadRows(
            String sql,
            TableDefinition table,
            List<ColumnDefinition> columns,
            boolean hasColumnList,
            Map<String, List<String>> options) {
        List<String> unlistedNames = ClusterVersion.isActive(2)
                ? table.columns().stream()
                        .filter(column -> !columns.contains(column))
                        .map(ColumnDefinition::name)
                        .toList()
                : List.of();
        PlanNode root = addDefaults(
                new ExternalWork.ReadParquet(
                        path.bucket(), table.name().name(), columns, hasColumnList, options, unlistedNames),
                table);
        try (SessionMemory.Allocation allocation = session.getMemory().openAllocation()) {
            List<StoredObject> files = listFiles(allocation);
            long byteCount = files.stream().mapToLong(StoredObject::byteCount).sum();
            ExternalPlans.SourceStage source = new ExternalPlans.SourceStage(
                    root,
                    byteCount / STORED_BYTES_PER_VALUE / Math.max(1, columns.size()),
                    CPU_NANOS_PER_BYTE * byteCount);
            return tickets.runLoad(
                    sql,
                    ExternalPlanner.createForLoad(source, splitFiles(files, byteCount), table, tickets.createContext()),
                    access -> path.requirePrivilege(access, Privilege.READ));
        }
    }

    private static PlanNode addDefaults(ExternalWork.ReadParquet work, TableDefinition table) {
        List<Expression> values = new ArrayList<>();
        for (ColumnDefinition column : table.columns()) {
            int index = work.columns().indexOf(column);
            Expression value = new Expression.ColumnReference(index, column.type());
            if (index < 0) {
                value = Analyzer.analyzeDefault(table, column);
            } else if ((column.defaultSql() != null || table.findSequence(column.id()) != null)
                    && !work.hasColumnList()) {
                Expression isAbsent =
                        new Expression.ColumnReference(work.columns().size() + index, DataType.BOOLEAN);
                value = new Expression.Case(
                        List.of(new Expression.Case.Branch(isAbsent, Analyzer.analyzeDefault(table, column))),
                        value,
                        column.type());
            }
            values.add(value);
        }
        return new PlanNode.Project(new PlanNode.ExternalSource(work), values);
    }

    private List<StoredObject> listFiles(SessionMemory.Allocation allocation) {
        KeyPattern pattern = new KeyPattern(path.key());
        List<StoredObject> objects = new ArrayList<>();
        long heapBytes = 0;
        String token = null;
        do {
            String pageToken = token;
            ObjectStore.Page page = path.callStore(
                    store -> store.listObjects(pattern.prefix, pageToken, ObjectStore.PAGE_OBJECT_COUNT));
            objects.addAll(page.objects());
            heapBytes += page.objects().stream()
                    .mapToLong(
                            object -> HEAP_BYTES_PER_OBJECT + 3L * object.key().length())
                    .sum();
            allocation.resize(heapBytes);
            if (objects.size() > MAX_LISTED_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "more than %s objects start with %s"
                                .formatted(MAX_LISTED_COUNT, path.bucket().formatUrl(pattern.prefix)),
                        "Load them with several statements, each with a longer prefix before its first wildcard.");
            }
            token = pattern.isSingleKey() && objects.stream().anyMatch(object -> pattern.matchesKey(object.key()))
                    ? null
                    : page.nextToken();
        } while (token != null);
        List<StoredObject> files = new ArrayList<>();
        for (StoredObject object : objects) {
            session.getCancellation().throwIfCanceled();
            if (pattern.matchesKey(object.key())) {
                path.requireSafeKey(object.key());
                files.add(object);
            }
        }
        if (files.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_FILE,
                    "no object matches " + path.formatUrl(),
                    "A URL that ends with a slash stands for all files under it.");
        }
        requirePlainFiles(files, objects, pattern);
        return files;
    }

    /** Refuses the files of an unfinished export and of a table format, whose signs may also be in the directories above. */
    private void requirePlainFiles(List<StoredObject> files, List<StoredObject> listedObjects, KeyPattern pattern) {
        List<String> probedPrefixes = new ArrayList<>();
        for (String directory : path.listDirectories(pattern.prefix)) {
            LakeTables.listMetadataPrefixes().forEach(name -> probedPrefixes.add(directory + name));
        }
        List<StoredObject> objects = Collections.synchronizedList(new ArrayList<>(listedObjects));
        path.callStoreForEach(
                probedPrefixes,
                (store, probed) -> objects.addAll(store.listObjects(probed, null, ObjectStore.PAGE_OBJECT_COUNT)
                        .objects()));
        ObjectExport.requireCompleteExports(path, pattern, files);
        try {
            LakeTables.requireOutsideOfTables(formatUrls(files), formatUrls(objects));
        } catch (LoadException exception) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, String.valueOf(exception.getMessage()), exception);
        }
    }

    private List<String> formatUrls(List<StoredObject> objects) {
        return Lists.transform(objects, object -> path.bucket().formatUrl(object.key()));
    }

    private List<ParquetSplit> splitFiles(List<StoredObject> files, long byteCount) {
        int workerCount = Math.max(1, session.getCatalogView().getCatalog().getLiveWorkers().length);
        long splitBytes = Math.clamp(byteCount / workerCount / SPLITS_PER_WORKER, MIN_SPLIT_BYTES, MAX_SPLIT_BYTES);
        List<ParquetSplit> splits = new ArrayList<>();
        for (StoredObject file : files) {
            long splitCount = Math.max(1, file.byteCount() / splitBytes);
            long length = file.byteCount() / splitCount;
            for (long index = 0; index < splitCount; index++) {
                splits.add(new ParquetSplit(
                        file, index * length, index == splitCount - 1 ? file.byteCount() : (index + 1) * length));
            }
        }
        return splits;
    }
}
