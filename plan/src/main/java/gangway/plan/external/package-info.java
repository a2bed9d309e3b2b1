/** What tasks read from and write to object storage. These records name a profile, and hold no endpoint or secret. */
@NullMarked
package gangway.plan.external;

import org.jspecify.annotations.NullMarked;
