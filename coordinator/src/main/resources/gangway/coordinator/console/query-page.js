// The page of one ticket.

/** @import { Page, QueryProfile, StageProgress, Team, WorkerLoad } from "./types.js" */
/** @import { HeatMapRow } from "./heat-map.js" */
import { createCancelButton, createPriorityButtons } from "./actions.js";
import { fetchCluster, fetchTicket } from "./api.js";
import {
  createBadge,
  createCard,
  createNumberColumn,
  createProgressBar,
  createStatistic,
  createTable,
  createTeamLink,
  createTicketLink,
} from "./components.js";
import { createDiv, createElement, createSpan, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatQuantity, sumBy } from "./format.js";
import { HeatMap } from "./heat-map.js";
import { formatProgress, formatRunTime, formatTimeUntil, formatWait } from "./ticket-card.js";

/**
 * @param {Awaited<ReturnType<typeof fetchTicket>>} ticket
 * @param {Team | undefined} team
 */
function createSummary(ticket, team) {
  const { blocked_by_ticket_id: blockerId, blocked_by_team: blockerTeam } = ticket;
  // The managers learn the CPU time only from a release, which a running or cancelled ticket has not had.
  const cpuMillis = Math.max(
    ticket.cpu_ms,
    sumBy(ticket.profile?.stages ?? [], (stage) => stage.cpuNanos / 1e6),
  );
  return [
    createDiv(
      "heading",
      createElement("h1", {}, `Ticket ${ticket.ticket_id}`),
      createBadge(ticket.state),
      createSpan(
        "muted",
        "Team ",
        createTeamLink(ticket.team),
        ` · user ${ticket.user_name}`,
        (ticket.priority !== "normal" || team?.settings.queueOrder === "FAIR") && ` · priority ${ticket.priority}`,
        ticket.application_name && ` · ${ticket.application_name}`,
      ),
      ...createPriorityButtons(ticket, team),
      createCancelButton(ticket),
    ),
    ticket.position !== null &&
      createDiv(
        "banner warning",
        createElement("strong", {}, `Waiting at position ${ticket.position} of the team's queue`),
        createDiv("", ticket.blocked_reason),
        blockerId !== null &&
          blockerTeam !== null &&
          createDiv(
            "",
            "Blocked by ticket ",
            ticket.is_blocker_visible ? createTicketLink(blockerId) : String(blockerId),
            " of team ",
            createTeamLink(blockerTeam),
          ),
      ),
    ticket.error &&
      createDiv(
        "banner bad",
        createElement("strong", {}, `SQLSTATE ${ticket.error.sqlstate}`),
        createDiv("", ticket.error.message),
      ),
    createDiv(
      "statistics",
      createStatistic("Wait", formatWait(ticket), `from ${new Date(ticket.submitted_at).toLocaleString()}`),
      createStatistic(
        "Run time",
        formatRunTime(ticket),
        `${formatQuantity(ticket.attempt, "attempt")} on ${ticket.coordinator}`,
      ),
      createStatistic(
        "Threads",
        formatCount(ticket.reserved_threads),
        `on ${formatQuantity(ticket.worker_count, "worker")}`,
      ),
      createStatistic(
        "CPU time",
        cpuMillis > 0 || ticket.state === "succeeded" ? formatDuration(cpuMillis) : "–",
        "as reported by the workers",
      ),
      ticket.expected_start_at !== null &&
        createStatistic("Expected start", `in ${formatTimeUntil(ticket, ticket.expected_start_at)}`, "a forecast"),
      ticket.expected_finish_at !== null &&
        createStatistic(
          "Expected finish",
          `in ${formatTimeUntil(ticket, ticket.expected_finish_at)}`,
          `progress ${formatProgress(ticket) ?? "0%"}`,
        ),
    ),
    createCard("Statement", [], createElement("pre", { className: "statement" }, ticket.sql)),
  ];
}

/** @param {StageProgress[]} stages */
function createStageTable(stages) {
  return createTable(
    stages,
    [
      { title: "Stage", render: (stage) => String(stage.stageId) },
      { title: "Phase", render: (stage) => String(stage.phase) },
      {
        title: "Ended tasks",
        className: "wide",
        render: (stage) =>
          createProgressBar(
            stage.finishedTaskCount,
            stage.taskCount,
            `${stage.finishedTaskCount} of ${stage.taskCount}`,
          ),
      },
      createNumberColumn("Running tasks", (stage) => formatCount(stage.runningTaskCount)),
      createNumberColumn("Rows scanned", (stage) => formatCount(stage.scannedRowCount)),
      createNumberColumn("Rows produced", (stage) => formatCount(stage.outputRowCount)),
      createNumberColumn("Sent", (stage) => formatBytes(stage.outputBytes)),
      createNumberColumn("Spilled", (stage) => formatBytes(stage.spilledBytes)),
      createNumberColumn("CPU time", (stage) => formatDuration(stage.cpuNanos / 1e6)),
      createNumberColumn("Longest task", (stage) => formatDuration(stage.longestTaskNanos / 1e6)),
    ],
    "No plan is available. A coordinator has the plans of its unfinished queries, of recent ones that ran for a minute, and of up to five per second that ran for 1 s. A plan is shown only to administrators, and to the query's user if that user has SELECT on its tables.",
  );
}

/** @type {(profile: QueryProfile, workers: WorkerLoad[], threadLimit: number) => HeatMapRow} */
function createVectorRow({ vector: { runs } }, workers, threadLimit) {
  const threadCounts = workers.map(
    ({ index }) =>
      runs.find((run) => index >= run.firstWorker && index < run.firstWorker + run.workerCount)?.threadCount ?? 0,
  );
  const maxThreadCount = Math.max(1, ...threadCounts);
  return {
    label: `Up to ${maxThreadCount} per worker`,
    summary: formatCount(sumBy(threadCounts, Number)),
    getFraction: (index) => threadCounts[index] / threadLimit,
    describeCell: (index) => [formatQuantity(threadCounts[index], "thread")],
  };
}

/** @type {(ticketId: string) => Page} */
export function createQueryPage(ticketId) {
  const summary = createDiv("stack");
  const stages = createDiv("");
  const vector = new HeatMap("team limit");
  const plan = createElement("pre");
  const vectorCard = createCard("Resource vector", [], vector.element);
  const planCard = createCard("Plan", [], plan);
  return {
    title: `Ticket ${ticketId}`,
    element: createDiv("stack", summary, createCard("Progress", [], stages), vectorCard, planCard),
    async refresh() {
      const [ticket, { teams, workers }] = await Promise.all([fetchTicket(ticketId), fetchCluster()]);
      const { profile } = ticket;
      const team = teams.find(({ status }) => status.team.name === ticket.team)?.status.team;
      updateChildren(summary, ...createSummary(ticket, team));
      updateChildren(stages, createStageTable(profile?.stages ?? []));
      vectorCard.hidden = !profile;
      planCard.hidden = !profile?.planLines.length;
      if (profile) {
        vector.setRows(workers, [createVectorRow(profile, workers, team?.settings.threadLimit ?? 1)]);
        updateChildren(plan, profile.planLines.join("\n"));
      }
    },
  };
}
