package gangway.control.catalog;

import org.jspecify.annotations.Nullable;

/** The release that this process runs. */
public final class ReleaseVersion {
    /** Null unless the classes come from a jar. */
    public static final @Nullable String CURRENT =
            ReleaseVersion.class.getPackage().getImplementationVersion();

    private ReleaseVersion() {}
}
