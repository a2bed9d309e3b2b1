/** The services that the host of a task implements: {@link TaskContext} per task, {@link DriverContext} per thread. */
@NullMarked
package gangway.engine.context;

import org.jspecify.annotations.NullMarked;
