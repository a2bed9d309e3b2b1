/**
 * A coordinator's protocol decisions: its lease, its channel to the managers and the life cycle of its tickets. The
 * entry point is {@link CoordinatorController}.
 *
 * <pre>
 *               +------- PlanRequired, updatePlan ------+
 *               v                                       |
 * submitQuery -&gt; TicketAccepted -&gt; [TicketQueued] -&gt; (queued) -&gt; TicketGranted -&gt; releaseGrant
 *                TicketAdopted -&gt; PlanRequired -------^  ^---------- Outcome.Retry ----+
 * </pre>
 *
 * <p>A query ends when the host releases it without a retry or cancels it, or with {@code QueryEnded} or {@code
 * TicketJoined}. Calls for a query that has ended are ignored, so the host need not order them against effects.
 */
@NullMarked
package gangway.control.coordinator;

import org.jspecify.annotations.NullMarked;
