// The list of teams, and the page of one team.

/** @import { Identity, Page, TeamActivity, TeamUsage, Ticket } from "./types.js" */
import { createPauseButton, createSettingsForm, requestRefresh } from "./actions.js";
import { fetchCluster, fetchQueueHeads } from "./api.js";
import {
  createBadge,
  createCard,
  createNumberColumn,
  createProgressBar,
  createSelector,
  createStatistic,
  createTable,
  createTeamLink,
  createTicketLink,
} from "./components.js";
import { createDiv, createElement, updateChildren } from "./dom.js";
import { compareNames, formatCount, formatDuration, formatQuantity, sumBy } from "./format.js";
import { createHistoryCard } from "./history-card.js";
import { createTicketCard } from "./ticket-card.js";
import { createThreadCard } from "./thread-card.js";

/** @type {(team: TeamActivity, nowMillis: number) => number} */
export const getLongestWaitMillis = (team, nowMillis) =>
  team.headSubmittedAtMillis === 0 ? 0 : nowMillis - team.headSubmittedAtMillis;

/** @type {(team: TeamActivity) => string | null} */
const formatEmptyQueueTime = ({ emptyQueueMillis }) =>
  emptyQueueMillis === null ? null : `about ${formatDuration(Math.max(1000, emptyQueueMillis))}`;

/** @type {(usage: TeamUsage) => string} */
const formatMeanWait = (usage) => formatDuration(usage.waitMillis / Math.max(1, sumBy(usage.waitBucketCounts, Number)));

/**
 * @param {TeamActivity[]} teams
 * @param {Ticket[]} heads the first queued ticket of each team that the user may see
 * @param {number} nowMillis
 * @param {Identity} identity
 */
export function createQueueTable(teams, heads, nowMillis, identity) {
  const headsByTeam = new Map(heads.map((ticket) => [ticket.team, ticket]));
  const maxThreads = Math.max(...teams.map((team) => team.reservedThreads));
  return createTable(
    teams,
    [
      {
        title: "Team",
        render: ({ status }) => [createTeamLink(status.team.name), status.team.isPaused && createBadge("paused")],
      },
      createNumberColumn("Queued", ({ status }) => formatCount(status.queuedCount)),
      createNumberColumn("Running", ({ status }) => formatCount(status.runningCount)),
      createNumberColumn("Threads reserved", (team) =>
        createProgressBar(team.reservedThreads, maxThreads, formatCount(team.reservedThreads)),
      ),
      createNumberColumn("Limit", ({ status }) => formatCount(status.team.settings.threadLimit)),
      createNumberColumn("Weight", ({ status }) => String(status.team.settings.weight)),
      createNumberColumn(
        "Longest wait",
        (team) => team.status.queuedCount > 0 && formatDuration(getLongestWaitMillis(team, nowMillis)),
      ),
      createNumberColumn("Queue empty in", formatEmptyQueueTime),
      {
        title: "First in the queue",
        className: "wide",
        render({ status }) {
          const head = headsByTeam.get(status.team.name);
          return head
            ? [
                createTicketLink(head.ticket_id),
                createElement("span", { className: "muted", title: head.blocked_reason ?? "" }, head.blocked_reason),
              ]
            : null;
        },
      },
      { title: "", render: ({ status }) => identity.isAdministrator && createPauseButton(status.team) },
    ],
    "No team matches.",
  );
}

/** @param {TeamActivity[]} teams */
function createUsageTable(teams) {
  const sorted = teams.toSorted((first, second) => second.usage.cpuMillis - first.usage.cpuMillis);
  return createTable(
    sorted,
    [
      { title: "Team", className: "wide", render: ({ status }) => createTeamLink(status.team.name) },
      createNumberColumn("Succeeded", ({ usage }) => formatCount(usage.succeededCount)),
      createNumberColumn("Failed", ({ usage }) => formatCount(usage.failedCount)),
      createNumberColumn("Cancelled", ({ usage }) => formatCount(usage.cancelledCount)),
      createNumberColumn("Mean wait", ({ usage }) => formatMeanWait(usage)),
      createNumberColumn("Reserved thread time", ({ usage }) => formatDuration(usage.reservedThreadMillis)),
      createNumberColumn("CPU time", ({ usage }) =>
        createProgressBar(usage.cpuMillis, sorted[0].usage.cpuMillis, formatDuration(usage.cpuMillis)),
      ),
    ],
    "No team matches.",
  );
}

/** @type {(identity: Identity) => Page} */
export function createTeamsPage(identity) {
  let view = "queues";
  const filter = createElement("input", {
    type: "search",
    placeholder: "Filter by name",
    ariaLabel: "Filter by name",
    oninput: requestRefresh,
  });
  const selector = createSelector(["queues", "usage"], (choice) => {
    view = choice;
    requestRefresh();
  });
  const table = createDiv("");
  return {
    title: "Teams",
    element: createCard("Teams", [filter, selector], table),
    async refresh() {
      const [cluster, heads] = await Promise.all([fetchCluster(), fetchQueueHeads()]);
      const teams = cluster.teams
        .filter(({ status }) => status.team.name.toLowerCase().includes(filter.value.toLowerCase()))
        .sort((first, second) => compareNames(first.status.team.name, second.status.team.name));
      updateChildren(
        table,
        view === "usage" ? createUsageTable(teams) : createQueueTable(teams, heads, cluster.timeMillis, identity),
      );
    },
  };
}

/** @type {(identity: Identity, name: string) => Page} */
export function createTeamPage(identity, name) {
  const heading = createDiv("heading");
  const statistics = createDiv("statistics");
  const settings = createDiv("");
  const history = createHistoryCard(name);
  const threads = createThreadCard(name);
  const tickets = identity.isAdministrator || identity.team === name ? createTicketCard(name) : null;
  let shownSettings = "";
  const edits = new Map();
  return {
    title: name,
    element: createDiv(
      "stack",
      heading,
      statistics,
      history.element,
      threads.element,
      createCard("Settings", [], settings),
      tickets && tickets.element,
    ),
    async refresh() {
      const [cluster] = await Promise.all([fetchCluster(), history.refresh(), tickets?.refresh()]);
      const activity = cluster.teams.find(({ status }) => status.team.name === name);
      if (!activity) {
        throw new Error(`team "${name}" does not exist`);
      }
      const { status, usage } = activity;
      updateChildren(
        heading,
        createElement("h1", {}, name),
        status.team.isPaused && createBadge("paused"),
        identity.isAdministrator && createPauseButton(status.team),
      );
      updateChildren(
        statistics,
        createStatistic(
          "Running",
          formatCount(status.runningCount),
          `${formatQuantity(activity.reservedThreads, "thread")} reserved`,
        ),
        createStatistic(
          "Queued",
          formatCount(status.queuedCount),
          `of at most ${formatCount(status.team.settings.maxQueuedCount)}`,
        ),
        createStatistic(
          "Longest wait",
          formatDuration(getLongestWaitMillis(activity, cluster.timeMillis)),
          `all-time mean ${formatMeanWait(usage)}`,
        ),
        createStatistic("Queue empty in", formatEmptyQueueTime(activity) ?? "–", "without further submissions"),
        createStatistic(
          "Succeeded",
          formatCount(usage.succeededCount),
          `${formatCount(usage.failedCount)} failed, ${formatCount(usage.cancelledCount)} cancelled`,
        ),
        createStatistic(
          "CPU time",
          formatDuration(usage.cpuMillis),
          `${formatDuration(usage.reservedThreadMillis)} of thread time reserved`,
        ),
      );
      threads.showCluster(cluster);
      // Replacing the form moves the focus, so only a change of the settings does it.
      if (shownSettings !== JSON.stringify(status.team.settings)) {
        shownSettings = JSON.stringify(status.team.settings);
        settings.replaceChildren(createSettingsForm(status.team, identity.isAdministrator, edits));
      }
    },
  };
}
