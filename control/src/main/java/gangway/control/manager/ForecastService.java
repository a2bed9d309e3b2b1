package gangway.control.manager;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import gangway.control.admission.AdmissionRequest;
import gangway.control.admission.WaitForecaster;
import gangway.control.admission.WorkAhead;
import gangway.control.catalog.Worker;
import gangway.control.protocol.Event;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.state.ClusterStateMachine;
import gangway.control.ticket.Ticket;
import java.util.List;
import java.util.function.Supplier;

/** Adds forecasts to the read results and events that leave a manager. The replicated state has none. */
final class ForecastService {
    private final WaitForecaster forecaster = new WaitForecaster();

    void onTick(ClusterStateMachine state, long nowMillis) {
        int coreCount = state.getCatalog().workers().stream()
                .filter(Worker::isAlive)
                .mapToInt(worker -> worker.identity().coreCount())
                .sum();
        forecaster.onTick(state.getScheduler(), coreCount, nowMillis);
    }

    /** Like {@link ClusterStateMachine#prepareRead}, with the forecasts of unfinished tickets and of queues. */
    Supplier<ReadResult> prepareRead(ClusterStateMachine state, ReadRequest request) {
        // Another thread searches the history, whose tickets have no forecast.
        return request instanceof ReadRequest.SearchTickets search
                        && search.state().isFinished()
                ? state.prepareRead(request)
                : Suppliers.ofInstance(addForecasts(state, state.readState(request)));
    }

    private ReadResult addForecasts(ClusterStateMachine state, ReadResult result) {
        return switch (result) {
            case ReadResult.Tickets(List<Ticket> tickets, long nextCursor) -> {
                WorkAhead workAhead = new WorkAhead();
                yield new ReadResult.Tickets(
                        List.copyOf(Lists.transform(tickets, ticket -> addForecast(state, ticket, workAhead))),
                        nextCursor);
            }
            case ReadResult.TeamActivities(List<ReadResult.TeamActivity> teams) ->
                new ReadResult.TeamActivities(teams.stream()
                        .map(team -> team.withEmptyQueueMillis(
                                forecaster.forecastEmptyQueueMillis(state.getScheduler(), team.getName())))
                        .toList());
            default -> result;
        };
    }

    Event addForecast(ClusterStateMachine state, Event event) {
        if (event instanceof Event.TicketQueued queued) {
            AdmissionRequest request = state.findAdmissionRequest(queued.ticketId());
            if (request != null && request.isQueued()) {
                return new Event.TicketQueued(
                        queued.ticketId(),
                        queued.status(),
                        forecaster.forecastQueued(
                                request,
                                WorkAhead.estimateNanos(request, queued.status().position())));
            }
        }
        return event;
    }

    private Ticket addForecast(ClusterStateMachine state, Ticket ticket, WorkAhead workAhead) {
        AdmissionRequest request = state.findAdmissionRequest(ticket.ticketId());
        if (request != null && ticket.queueStatus() != null) {
            return ticket.withForecast(forecaster.forecastQueued(
                    request,
                    workAhead.computeNanos(request, ticket.queueStatus().position())));
        }
        return request != null && request.getGrantIndex() != 0
                ? ticket.withForecast(forecaster.forecastGranted(request))
                : ticket;
    }
}
