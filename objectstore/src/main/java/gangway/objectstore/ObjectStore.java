package gangway.objectstore;

import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.external.Bucket;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The objects of one bucket. Each call blocks, so a driver or a session runs it through {@link Transfers}. A failure has SQLSTATE
 * 58030. Thread-safe.
 */
public final class ObjectStore {
    /** The most objects that S3 lists in one reply. */
    public static final int PAGE_OBJECT_COUNT = 1000;

    /** S3 requires 5 MiB in every part of an upload but the last. */
    public static final int MIN_PART_BYTES = 5 << 20;

    private static final long LARGE_PART_BYTES = 64 << 20;
    private static final int MAX_PART_COUNT = 10_000;
    private static final int BUFFER_BYTES = 128 << 10;

    /** An object that is being written in parts. Nobody can read it before its completion. */
    public record Upload(String key, String id) {}

    /** Objects in the order of their keys. {@code nextToken} continues the listing, and is null at its end. */
    public record Page(List<StoredObject> objects, @Nullable String nextToken) {}

    private interface RangeWriter {
        void writeBytes(long offset, ByteBuffer bytes) throws IOException;
    }

    private final ProfileClient client;
    private final Bucket bucket;

    ObjectStore(ProfileClient client, Bucket bucket) {
        this.client = client;
        this.bucket = bucket;
    }

    /**
     * Lists {@code maxCount} of the objects whose keys start with {@code prefix}, or all that remain. {@code token} is null at the
     * start.
     */
    public Page listObjects(String prefix, @Nullable String token, int maxCount) {
        // A store may end a page early, even before its first key, as S3 does after many delete markers.
        List<StoredObject> objects = new ArrayList<>();
        String nextToken = token;
        do {
            Page page = requestPage(prefix, nextToken, maxCount - objects.size());
            objects.addAll(page.objects());
            nextToken = page.nextToken();
        } while (nextToken != null && objects.size() < maxCount);
        return new Page(objects, nextToken);
    }

    private Page requestPage(String prefix, @Nullable String token, int maxCount) {
        ListObjectsV2Response response = client.sendRequest(
                "list " + bucket.formatUrl(prefix),
                s3 -> s3.listObjectsV2(request -> request.bucket(bucket.name())
                        .prefix(prefix)
                        .continuationToken(token)
                        .maxKeys(Math.min(maxCount, PAGE_OBJECT_COUNT))));
        return new Page(
                response.contents().stream()
                        .map(object -> new StoredObject(object.key(), object.size(), object.eTag()))
                        .toList(),
                response.isTruncated() ? response.nextContinuationToken() : null);
    }

    /** Lists all objects whose keys start with {@code prefix}. */
    public List<StoredObject> listAllObjects(String prefix) {
        return listObjects(prefix, null, Integer.MAX_VALUE).objects();
    }

    /** Returns the object that has {@code key}, or null. */
    public @Nullable StoredObject findObject(String key) {
        return listObjects(key, null, PAGE_OBJECT_COUNT).objects().stream()
                .filter(object -> object.key().equals(key))
                .findFirst()
                .orElse(null);
    }

    public byte[] readBytes(StoredObject object, long startOffset, int length) {
        byte[] bytes = new byte[length];
        readRange(
                object,
                startOffset,
                startOffset + length,
                (offset, chunk) -> chunk.get(bytes, (int) (offset - startOffset), chunk.remaining()));
        return bytes;
    }

    /** Copies a range of {@code object} to the same offsets of {@code target}. A failure of that file has SQLSTATE 53100. */
    public void copyRange(StoredObject object, long startOffset, long endOffset, FileChannel target) {
        readRange(object, startOffset, endOffset, (offset, chunk) -> {
            while (chunk.hasRemaining()) {
                target.write(chunk, offset + chunk.position());
            }
        });
    }

    /**
     * Reads {@code object}, and returns whether it has the bytes that {@code readExpected} returns for each offset and length.
     */
    public boolean hasContent(StoredObject object, BiFunction<Long, Integer, byte[]> readExpected) {
        AtomicBoolean isEqual = new AtomicBoolean(true);
        readRange(object, 0, object.byteCount(), (offset, chunk) -> {
            if (!chunk.equals(ByteBuffer.wrap(readExpected.apply(offset, chunk.remaining())))) {
                isEqual.set(false);
            }
        });
        return isEqual.get();
    }

    private void readRange(StoredObject object, long startOffset, long endOffset, RangeWriter writer) {
        if (startOffset >= endOffset) {
            return;
        }
        String url = bucket.formatUrl(object.key());
        GetObjectRequest request = GetObjectRequest.builder()
                .bucket(bucket.name())
                .key(object.key())
                .ifMatch(object.entityTag())
                .range("bytes=%s-%s".formatted(startOffset, endOffset - 1))
                .build();
        boolean isUnchanged = client.sendRequest("read " + url, s3 -> {
            try {
                return s3.getObject(request, (response, body) -> {
                    // Not every store checks If-Match.
                    if (!object.entityTag().equals(response.eTag())
                            || response.contentLength() != endOffset - startOffset) {
                        body.abort();
                        return false;
                    }
                    transferBody(body, startOffset, endOffset, writer);
                    return true;
                });
            } catch (S3Exception exception) {
                return rethrowUnless(exception, HttpURLConnection.HTTP_PRECON_FAILED, HttpURLConnection.HTTP_NOT_FOUND);
            }
        });
        if (!isUnchanged) {
            throw new SqlException(SqlState.IO_ERROR, url + " was changed or deleted while it was being read");
        }
    }

    private static void transferBody(InputStream body, long startOffset, long endOffset, RangeWriter writer) {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, endOffset - startOffset)];
        for (long offset = startOffset; offset < endOffset; offset += buffer.length) {
            int length = (int) Math.min(buffer.length, endOffset - offset);
            try {
                ByteStreams.readFully(body, buffer, 0, length);
            } catch (IOException exception) {
                throw RetryableException.create("the response ended early", exception);
            }
            try {
                writer.writeBytes(offset, ByteBuffer.wrap(buffer, 0, length));
            } catch (IOException exception) {
                throw new SqlException(SqlState.DISK_FULL, "cannot write a temporary file: " + exception, exception);
            }
        }
    }

    /** Writes or replaces an object of any size. {@code content} is read again for each attempt. */
    public void writeObject(String key, ByteSource content, long byteCount) {
        long partBytes = Math.max(LARGE_PART_BYTES, Math.ceilDiv(byteCount, MAX_PART_COUNT));
        if (byteCount <= partBytes) {
            var _ = client.sendRequest(
                    "write " + bucket.formatUrl(key),
                    s3 -> s3.putObject(
                            request -> request.bucket(bucket.name())
                                    .key(key)
                                    .overrideConfiguration(ProfileClient.createUploadTimeout(byteCount)),
                            createBody(content, byteCount)));
            return;
        }
        Upload upload = startUpload(key);
        List<String> partTags = new ArrayList<>();
        for (long offset = 0; offset < byteCount; offset += partBytes) {
            long length = Math.min(partBytes, byteCount - offset);
            partTags.add(writePart(upload, partTags.size(), content.slice(offset, length), length));
        }
        var _ = completeUpload(upload, partTags, /* requiresAbsence= */ false);
    }

    /** Writes an object unless {@code key} has one. False may also mean that an attempt whose reply was lost has written it. */
    public boolean tryCreateObject(String key, byte[] content) {
        return client.sendRequest("write " + bucket.formatUrl(key), s3 -> {
            try {
                s3.putObject(
                        request -> request.bucket(bucket.name())
                                .key(key)
                                .ifNoneMatch("*")
                                .overrideConfiguration(ProfileClient.createUploadTimeout(content.length)),
                        RequestBody.fromBytes(content));
                return true;
            } catch (S3Exception exception) {
                return rethrowUnless(exception, HttpURLConnection.HTTP_PRECON_FAILED, HttpURLConnection.HTTP_CONFLICT);
            }
        });
    }

    public Upload startUpload(String key) {
        return new Upload(
                key,
                client.sendRequest(
                                "write " + bucket.formatUrl(key),
                                s3 -> s3.createMultipartUpload(
                                        request -> request.bucket(bucket.name()).key(key)))
                        .uploadId());
    }

    /** Writes the part at {@code partIndex}, which starts at 0, and returns its entity tag. */
    public String writePart(Upload upload, int partIndex, ByteSource content, long byteCount) {
        return client.sendRequest(
                        "write " + bucket.formatUrl(upload.key()),
                        s3 -> s3.uploadPart(
                                request -> request.bucket(bucket.name())
                                        .key(upload.key())
                                        .uploadId(upload.id())
                                        .partNumber(partIndex + 1)
                                        .overrideConfiguration(ProfileClient.createUploadTimeout(byteCount)),
                                createBody(content, byteCount)))
                .eTag();
    }

    /**
     * Makes the object visible. Returns false if {@code requiresAbsence} and its key has an object, or if the upload has ended, which
     * an attempt whose reply was lost may have caused. Either way, the key then has an object.
     */
    public boolean completeUpload(Upload upload, List<String> partTags, boolean requiresAbsence) {
        List<CompletedPart> parts = IntStream.range(0, partTags.size())
                .mapToObj(index -> CompletedPart.builder()
                        .partNumber(index + 1)
                        .eTag(partTags.get(index))
                        .build())
                .toList();
        return client.sendRequest("write " + bucket.formatUrl(upload.key()), s3 -> {
            try {
                s3.completeMultipartUpload(request -> request.bucket(bucket.name())
                        .key(upload.key())
                        .uploadId(upload.id())
                        .ifNoneMatch(requiresAbsence ? "*" : null)
                        .multipartUpload(multipart -> multipart.parts(parts)));
                return true;
            } catch (S3Exception exception) {
                if (findObject(upload.key()) == null) {
                    throw exception;
                }
                return rethrowUnless(exception, HttpURLConnection.HTTP_PRECON_FAILED, HttpURLConnection.HTTP_NOT_FOUND);
            }
        });
    }

    /** Discards the incomplete uploads whose keys start with {@code prefix}. */
    public void abortUploads(String prefix) {
        var _ = client.sendRequest("abort the uploads to " + bucket.formatUrl(prefix), s3 -> {
            for (MultipartUpload upload : s3.listMultipartUploadsPaginator(
                            request -> request.bucket(bucket.name()).prefix(prefix))
                    .uploads()) {
                s3.abortMultipartUpload(request ->
                        request.bucket(bucket.name()).key(upload.key()).uploadId(upload.uploadId()));
            }
            return true;
        });
    }

    /** Deletes an object if it exists. */
    public void deleteObject(String key) {
        var _ = client.sendRequest(
                "delete " + bucket.formatUrl(key),
                s3 -> s3.deleteObject(request -> request.bucket(bucket.name()).key(key)));
    }

    private static RequestBody createBody(ByteSource content, long byteCount) {
        return RequestBody.fromContentProvider(
                () -> {
                    try {
                        return content.openStream();
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                },
                byteCount,
                "application/octet-stream");
    }

    /** Returns false if {@code exception} has one of two statuses. */
    private static boolean rethrowUnless(S3Exception exception, int status, int otherStatus) {
        if (exception.statusCode() != status && exception.statusCode() != otherStatus) {
            throw exception;
        }
        return false;
    }
}
