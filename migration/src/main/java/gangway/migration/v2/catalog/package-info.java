/** The catalog of release 0.2.0 and the rules that change it. Released logs depend on every record and rule here. */
@NullMarked
package gangway.migration.v2.catalog;

import org.jspecify.annotations.NullMarked;
