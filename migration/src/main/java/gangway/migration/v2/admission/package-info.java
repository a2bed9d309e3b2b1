/** The admission policy of release 0.2.0. Released logs depend on every record and rule here. */
@NullMarked
package gangway.migration.v2.admission;

import org.jspecify.annotations.NullMarked;
