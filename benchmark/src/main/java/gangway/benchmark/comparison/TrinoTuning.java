package gangway.benchmark.comparison;

/** Trino's settings for one kind of workload. With its defaults, thousands of clients exhaust the machine's threads. */
enum TrinoTuning {
    /** Concurrent queries already saturate the cores, so fewer stages, tasks and drivers are faster. */
    CONCURRENT(1, """
            task.concurrency=1
            task.max-worker-threads=8
            experimental.thread-per-driver-scheduler-enabled=false
            query.min-hash-partition-count=1
            query.max-hash-partition-count=1
            distributed-sort=false
            """),
    /** One query must use all cores. */
    SINGLE_STREAM(4, """
            task.concurrency=4
            query.max-memory=1TB
            query.max-memory-per-node=60%
            """);

    static final String JVM_OPTIONS = """
            -XX:+ExitOnOutOfMemoryError -XX:ReservedCodeCacheSize=512M -XX:MetaspaceSize=1G
            -XX:PerMethodRecompilationCutoff=10000 -XX:PerBytecodeRecompilationCutoff=10000
            -XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:NewRatio=1 -XX:+UseTransparentHugePages
            -XX:+EnableDynamicAgentLoading -Djdk.attach.allowAttachSelf=true
            -Djdk.nio.maxCachedBufferSize=2000000 -Dfile.encoding=UTF-8 -Duser.timezone=UTC
            --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
            """;

    static final String HIVE_PROPERTIES = """
            connector.name=hive
            fs.native-local.enabled=true
            hive.metastore=file
            hive.metastore.catalog.dir=local:///metastore
            hive.metastore-cache-ttl=1d
            hive.metastore-stats-cache-ttl=1d
            hive.file-status-cache-tables=*
            hive.file-status-cache-expire-time=1d
            hive.compression-codec=NONE
            """;

    /** One group of equal weight per team, and 24 running queries in all. */
    static final String RESOURCE_GROUPS = """
            {"rootGroups": [{
               "name": "teams", "schedulingPolicy": "weighted_fair",
               "softMemoryLimit": "100%", "hardConcurrencyLimit": 24, "maxQueued": 100000,
               "subGroups": [{
                 "name": "${USER}", "schedulingWeight": 1,
                 "softMemoryLimit": "100%", "hardConcurrencyLimit": 100000, "maxQueued": 100000}]}],
             "selectors": [{"group": "teams.${USER}"}]}
            """;

    /** Reduces the overhead per request and per operator, and the heap that finished queries retain. */
    private static final String COMMON_PROPERTIES = """
            optimizer.table-scan-node-partitioning-min-bucket-to-task-ratio=0
            exchange.acknowledge-pages=false
            exchange.data-integrity-verification=NONE
            http-server.compression.enabled=false
            http-server.log.enabled=false
            http-server.accept-queue-size=4096
            task.per-operator-cpu-timer-enabled=false
            task.statistics-cpu-timer-enabled=false
            task.info.max-age=10s
            query.min-expire-age=10s
            query.max-history=20
            """;

    private final int bucketsPerWorker;
    private final String properties;

    TrinoTuning(int bucketsPerWorker, String properties) {
        this.bucketsPerWorker = bucketsPerWorker;
        this.properties = properties;
    }

    int getBucketsPerWorker() {
        return bucketsPerWorker;
    }

    String getProperties() {
        return COMMON_PROPERTIES + properties;
    }
}
