package gangway.rpc.codec;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SinceVersion;
import java.lang.reflect.AnnotatedElement;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Keeps the encoder from writing a {@link SinceVersion} element that some node could not read. */
public record VersionGate(String elementName, int version) {
    /** Input of a version proves that it is active, so a node may pass it on before the managers have told this node. */
    private static final AtomicInteger HIGHEST_READ_VERSION = new AtomicInteger(ClusterVersion.FIRST);

    /** Returns the cluster version that added {@code element}. */
    public static int getVersion(AnnotatedElement element) {
        SinceVersion annotation = element.getAnnotation(SinceVersion.class);
        return annotation == null ? ClusterVersion.FIRST : annotation.value();
    }

    /** Returns null if every cluster version has {@code element}. */
    static @Nullable VersionGate findGate(AnnotatedElement element, String elementName) {
        int version = getVersion(element);
        return version == ClusterVersion.FIRST ? null : new VersionGate(elementName, version);
    }

    void checkWrite() {
        if (!ClusterVersion.isActive(version) && version > HIGHEST_READ_VERSION.get()) {
            throw new CodecException("%s requires cluster version %s, but version %s is active"
                    .formatted(elementName, version, ClusterVersion.getActive()));
        }
    }

    void recordRead() {
        if (version > HIGHEST_READ_VERSION.get()) {
            HIGHEST_READ_VERSION.accumulateAndGet(version, Math::max);
        }
    }
}
