/**
 * Starts nodes on this machine and injects faults into them. The entry point is {@link FaultSchedule}.
 */
package gangway.tests.faults.injector;
