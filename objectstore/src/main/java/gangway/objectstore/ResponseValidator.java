package gangway.objectstore;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Fails an attempt whose response is incomplete, so that the request is sent again. S3 may send status 200 before it knows the
 * outcome, and the SDK turns a missing body into a response whose fields are all null.
 */
final class ResponseValidator implements ExecutionInterceptor {
    /** The SDK's parser reports a failure to read a body with an exception that is never retried. */
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        boolean isObjectContent = context.request() instanceof GetObjectRequest
                && context.httpResponse().isSuccessful();
        return isObjectContent ? context.responseBody() : context.responseBody().map(ResponseValidator::bufferBody);
    }

    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        boolean isComplete = switch (context.response()) {
            case ListObjectsV2Response page ->
                page.isTruncated() != null && (!page.isTruncated() || page.nextContinuationToken() != null);
            case ListMultipartUploadsResponse page -> page.isTruncated() != null;
            case CreateMultipartUploadResponse upload -> upload.uploadId() != null;
            case UploadPartResponse part -> part.eTag() != null;
            case CompleteMultipartUploadResponse completion -> completion.eTag() != null;
            default -> true;
        };
        if (!isComplete) {
            throw RetryableException.create("the response is incomplete");
        }
    }

    private static InputStream bufferBody(InputStream body) {
        try (body) {
            return new ByteArrayInputStream(body.readAllBytes());
        } catch (IOException exception) {
            throw RetryableException.create("the response ended early", exception);
        }
    }
}
