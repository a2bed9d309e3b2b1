/**
 * Holds a history and the audit logs against the promises. The entry point is {@link CheckReport}. It uses no product code.
 */
package gangway.tests.faults.checker;
