package gangway.migration;

import static gangway.migration.Transcoder.transcodeRecord;

import gangway.control.catalog.Catalog;

/** Converts the catalog of release 0.2.0. */
final class CatalogConverter {
    private CatalogConverter() {}

    static Catalog convertCatalog(gangway.migration.v2.catalog.Catalog released) {
        return transcodeRecord(released, Catalog.class);
    }
}
