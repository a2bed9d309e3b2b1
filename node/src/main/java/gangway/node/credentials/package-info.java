/** Creates and reads the certificates and the first password of a cluster. */
@NullMarked
package gangway.node.credentials;

import org.jspecify.annotations.NullMarked;
