/**
 * The record of a run, which is all that the checker shares with the workload and the injector. See {@link Event}.
 */
package gangway.tests.faults.history;
