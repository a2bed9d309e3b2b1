package gangway.control.protocol;

/**
 * One decision of an admission pass.
 *
 * @param maxThreadCount the cap that turns the ticket's preferred vector into the granted one
 */
public record Admission(long ticketId, int maxThreadCount, boolean usesFloor) {}
