/**
 * Keeps page faults out of a worker's collection pauses. A collection that promotes objects into untouched pages takes up to ten
 * times as long on a virtual machine. See journal/jvm-options.md.
 */
@NullMarked
package gangway.worker.heap;

import org.jspecify.annotations.NullMarked;
