/**
 * The fault harness for real processes. The entry point is {@link FaultsMain}. The workload and the injector append to a history, and the checker reads it afterwards.
 */
package gangway.tests.faults;
