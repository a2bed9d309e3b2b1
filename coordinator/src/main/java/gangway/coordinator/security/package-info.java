/**
 * Who a client is and what it may do. {@link Identity} is the result of authentication.
 *
 * <p>Invariant: a password is never stored, logged or sent to another node; only its SCRAM verifier is.
 */
@NullMarked
package gangway.coordinator.security;

import org.jspecify.annotations.NullMarked;
