package gangway.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed request ids that have a {@link RequestRecord#summary}, without an object for each. The hash of an id selects a
 * bucket, which is an immutable array of entries in the order of their commits, so a snapshot shares the arrays. An entry is:
 *
 * <pre>
 * 12 bytes of the hash | uint32 cluster time in seconds | int32 shape id | int32 length of the summary | summary
 * </pre>
 *
 * <p>A transaction's further ids have the length {@link #REFERENCE}, and the hash of its first id in place of the summary.
 */
public final class PackedRequests {
    private static final int BUCKET_COUNT = 1 << 14;
    private static final int STORED_HASH_BYTES = 12;
    private static final int HASH_BYTES = STORED_HASH_BYTES + Short.BYTES;
    private static final int TIME_OFFSET = STORED_HASH_BYTES;
    private static final int SHAPE_OFFSET = TIME_OFFSET + Integer.BYTES;
    private static final int LENGTH_OFFSET = SHAPE_OFFSET + Integer.BYTES;
    private static final int HEADER_BYTES = LENGTH_OFFSET + Integer.BYTES;
    private static final int REFERENCE = -1;

    private static final int OBJECT_BYTES = 64;

    /** The replicated fields. */
    public record Snapshot(Map<Integer, byte[]> bucketsByIndex, Map<Integer, Shape> shapesById) {}

    /**
     * What the transactions of one program have in common. The components are those of {@link RequestRecord}.
     *
     * @param isTeamUser whether the user exists without {@code CREATE USER}, and ends with the team
     */
    public record Shape(
            String team,
            boolean isTeamUser,
            Map<Long, int[]> parameterOidsByStatement,
            List<String> temporaryNames,
            List<String> removedTemporaryNames) {
        static Shape fromRequest(RequestRecord request) {
            RequestKey key = request.keys().getFirst();
            return new Shape(
                    request.team(),
                    key.userId() == 0 && key.userName().equals(request.team()),
                    new TreeMap<>(request.parameterOidsByStatement()),
                    request.temporaryNames(),
                    request.removedTemporaryNames());
        }

        /** Returns a value that is equal for equal shapes, which the arrays keep {@code equals} from being. */
        List<Object> listContents() {
            List<Object> contents = new ArrayList<>(List.of(team, isTeamUser, temporaryNames, removedTemporaryNames));
            new TreeMap<>(parameterOidsByStatement)
                    .forEach((hash, oids) -> contents.addAll(
                            List.of(hash, Arrays.stream(oids).boxed().toList())));
            return contents;
        }

        long estimateBytes() {
            return 6L * OBJECT_BYTES
                    + parameterOidsByStatement.values().stream()
                            .mapToLong(oids -> 2L * OBJECT_BYTES + (long) Integer.BYTES * oids.length)
                            .sum()
                    + Stream.concat(temporaryNames.stream(), removedTemporaryNames.stream())
                            .mapToLong(name -> OBJECT_BYTES + 2L * name.length())
                            .sum();
        }
    }

    /** A position in a bucket. */
    private static final class Cursor {
        private final ByteBuffer bucket;
        private int offset;

        Cursor(byte[] bucket) {
            this.bucket = ByteBuffer.wrap(bucket);
        }

        boolean hasEntry() {
            return offset < bucket.capacity();
        }

        void advance() {
            offset += getByteCount();
        }

        int getByteCount() {
            return HEADER_BYTES + (isReference() ? HASH_BYTES : bucket.getInt(offset + LENGTH_OFFSET));
        }

        boolean hasHash(byte[] hash) {
            return Arrays.equals(bucket.array(), offset, offset + STORED_HASH_BYTES, hash, 0, STORED_HASH_BYTES);
        }

        long getTimeSeconds() {
            return Integer.toUnsignedLong(bucket.getInt(offset + TIME_OFFSET));
        }

        int getShapeId() {
            return bucket.getInt(offset + SHAPE_OFFSET);
        }

        boolean isReference() {
            return bucket.getInt(offset + LENGTH_OFFSET) == REFERENCE;
        }

        byte[] copyValue() {
            return Arrays.copyOfRange(bucket.array(), offset + HEADER_BYTES, offset + getByteCount());
        }
    }

    private final Map<Integer, byte[]> bucketsByIndex = new TreeMap<>();
    private final Map<Integer, Shape> shapesById = new TreeMap<>();
    private final Map<Integer, Integer> entryCountsByShapeId = new HashMap<>();
    private final Map<String, Long> byteCountsByTeam = new HashMap<>();

    /** For each bucket, the time of its first entry times {@link #BUCKET_COUNT}, plus its index. */
    private final NavigableSet<Long> expiryOrder = new TreeSet<>();

    private long byteCount;

    PackedRequests(@Nullable Snapshot snapshot) {
        if (snapshot != null) {
            shapesById.putAll(snapshot.shapesById());
            snapshot.bucketsByIndex().forEach((index, bucket) -> {
                replaceBucket(index, bucket);
                for (Cursor cursor = new Cursor(bucket); cursor.hasEntry(); cursor.advance()) {
                    countEntry(cursor.getShapeId(), cursor.getByteCount(), 1);
                }
            });
        }
    }

    /** Returns null if there is no id. */
    @Nullable
    Snapshot createSnapshot() {
        return bucketsByIndex.isEmpty() ? null : new Snapshot(new TreeMap<>(bucketsByIndex), new TreeMap<>(shapesById));
    }

    long getByteCount() {
        return byteCount + 2L * OBJECT_BYTES * bucketsByIndex.size();
    }

    long getByteCount(String team) {
        return byteCountsByTeam.getOrDefault(team, 0L);
    }

    /** Returns the most that {@link #addRequest} adds to the bytes of its team. */
    static long estimateBytes(RequestRecord request) {
        return Shape.fromRequest(request).estimateBytes()
                + requireNonNull(request.summary()).length
                + (long) request.keys().size() * (HEADER_BYTES + HASH_BYTES);
    }

    boolean hasKey(RequestKey key) {
        return findEntry(hashKey(key)) != null;
    }

    /** Returns the record of the commit, with {@code key} as its only key. */
    @Nullable
    RequestRecord findRequest(RequestKey key) {
        Cursor entry = findEntry(hashKey(key));
        if (entry == null) {
            return null;
        }
        Shape shape = requireNonNull(shapesById.get(entry.getShapeId()));
        return new RequestRecord(
                shape.team(),
                List.of(key),
                List.of(),
                shape.parameterOidsByStatement(),
                0,
                shape.temporaryNames(),
                shape.removedTemporaryNames(),
                (entry.isReference() ? requireNonNull(findEntry(entry.copyValue())) : entry).copyValue());
    }

    void addRequest(RequestRecord request, long clusterTimeMillis) {
        int shapeId = internShape(Shape.fromRequest(request));
        byte[] firstHash = hashKey(request.keys().getFirst());
        byte[] summary = requireNonNull(request.summary());
        long timeSeconds = Math.ceilDiv(clusterTimeMillis, 1000);
        appendEntry(firstHash, timeSeconds, shapeId, summary.length, summary);
        for (RequestKey key : request.keys().subList(1, request.keys().size())) {
            appendEntry(hashKey(key), timeSeconds, shapeId, REFERENCE, firstHash);
        }
    }

    /** Forgets the ids that were committed before the second of {@code clusterTimeMillis}. */
    void expireRequests(long clusterTimeMillis) {
        while (!expiryOrder.isEmpty() && expiryOrder.first() / BUCKET_COUNT * 1000 < clusterTimeMillis) {
            removeEntries(
                    (int) (expiryOrder.first() % BUCKET_COUNT),
                    entry -> entry.getTimeSeconds() * 1000 < clusterTimeMillis);
        }
    }

    /** Forgets the ids of the user that has ended with {@code team}, and counts the team's others for {@code newTeam}. */
    void detachTeam(String team, String newTeam) {
        if (shapesById.values().stream()
                .anyMatch(shape -> shape.isTeamUser() && shape.team().equals(team))) {
            for (int index : List.copyOf(bucketsByIndex.keySet())) {
                removeEntries(index, entry -> {
                    Shape shape = requireNonNull(shapesById.get(entry.getShapeId()));
                    return shape.isTeamUser() && shape.team().equals(team);
                });
            }
        }
        shapesById.replaceAll((_, shape) -> shape.team().equals(team)
                ? new Shape(
                        newTeam,
                        /* isTeamUser= */ false,
                        shape.parameterOidsByStatement(),
                        shape.temporaryNames(),
                        shape.removedTemporaryNames())
                : shape);
        Long teamBytes = byteCountsByTeam.remove(team);
        if (teamBytes != null) {
            byteCountsByTeam.merge(newTeam, teamBytes, Long::sum);
        }
    }

    private @Nullable Cursor findEntry(byte[] hash) {
        Cursor cursor = new Cursor(getBucket(getBucketIndex(hash)));
        while (cursor.hasEntry() && !cursor.hasHash(hash)) {
            cursor.advance();
        }
        return cursor.hasEntry() ? cursor : null;
    }

    /** Probes from the shape's hash. After a removal it may miss an equal shape, which costs only a second copy. */
    private int internShape(Shape shape) {
        List<Object> contents = shape.listContents();
        int shapeId = Hashing.sha256().hashString(contents.toString(), UTF_8).asInt();
        while (!shapesById.computeIfAbsent(shapeId, _ -> shape).listContents().equals(contents)) {
            shapeId++;
        }
        return shapeId;
    }

    private void appendEntry(byte[] hash, long timeSeconds, int shapeId, int length, byte[] value) {
        int index = getBucketIndex(hash);
        byte[] bucket = getBucket(index);
        replaceBucket(
                index,
                ByteBuffer.wrap(Arrays.copyOf(bucket, bucket.length + HEADER_BYTES + value.length))
                        .position(bucket.length)
                        .put(hash, 0, STORED_HASH_BYTES)
                        .putInt((int) timeSeconds)
                        .putInt(shapeId)
                        .putInt(length)
                        .put(value)
                        .array());
        countEntry(shapeId, HEADER_BYTES + value.length, 1);
    }

    private void removeEntries(int index, Predicate<Cursor> isRemoved) {
        byte[] bucket = getBucket(index);
        ByteArrayOutputStream kept = new ByteArrayOutputStream(bucket.length);
        for (Cursor cursor = new Cursor(bucket); cursor.hasEntry(); cursor.advance()) {
            if (isRemoved.test(cursor)) {
                countEntry(cursor.getShapeId(), cursor.getByteCount(), -1);
            } else {
                kept.write(bucket, cursor.offset, cursor.getByteCount());
            }
        }
        replaceBucket(index, kept.toByteArray());
    }

    private void replaceBucket(int index, byte[] bucket) {
        byte[] previous = bucket.length == 0 ? bucketsByIndex.remove(index) : bucketsByIndex.put(index, bucket);
        if (previous != null) {
            expiryOrder.remove(new Cursor(previous).getTimeSeconds() * BUCKET_COUNT + index);
        }
        if (bucket.length > 0) {
            expiryOrder.add(new Cursor(bucket).getTimeSeconds() * BUCKET_COUNT + index);
        }
    }

    /** {@code sign} is 1 for an added entry, and -1 for a removed one. A shape counts while it has an entry. */
    private void countEntry(int shapeId, int entryBytes, int sign) {
        Shape shape = requireNonNull(shapesById.get(shapeId));
        int entryCount = entryCountsByShapeId.merge(shapeId, sign, Integer::sum);
        boolean isFirstOrLast = entryCount == Math.max(sign, 0);
        long changeBytes = sign * (entryBytes + (isFirstOrLast ? shape.estimateBytes() : 0));
        byteCount += changeBytes;
        byteCountsByTeam.merge(shape.team(), changeBytes, (old, change) -> old + change == 0 ? null : old + change);
        if (entryCount == 0) {
            entryCountsByShapeId.remove(shapeId);
            shapesById.remove(shapeId);
        }
    }

    private byte[] getBucket(int index) {
        return bucketsByIndex.getOrDefault(index, new byte[0]);
    }

    private static int getBucketIndex(byte[] hash) {
        return ByteBuffer.wrap(hash).getChar(STORED_HASH_BYTES) % BUCKET_COUNT;
    }

    /** The hash is cryptographic, so that no user can choose an id that collides with another user's. */
    private static byte[] hashKey(RequestKey key) {
        Hasher hasher = Hashing.sha256().newHasher().putLong(key.userId());
        hasher.putInt(key.userName().length()).putUnencodedChars(key.userName()).putUnencodedChars(key.requestId());
        return Arrays.copyOf(hasher.hash().asBytes(), HASH_BYTES);
    }
}
