/** Verifies LDAP passwords and OIDC tokens with their providers. It knows nothing of the catalog. */
@NullMarked
package gangway.coordinator.signon;

import org.jspecify.annotations.NullMarked;
