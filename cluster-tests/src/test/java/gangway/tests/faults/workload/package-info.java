/**
 * The clients. The entry point is {@link Workload}. They use only SQL and HTTP, so the cluster may be anywhere.
 */
package gangway.tests.faults.workload;
