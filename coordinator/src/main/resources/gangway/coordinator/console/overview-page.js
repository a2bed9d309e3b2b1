// The first page: the state of the whole cluster.

/** @import { ClusterOverview, Identity, Page } from "./types.js" */
import { fetchCluster, fetchQueueHeads } from "./api.js";
import { createCard, createStatistic } from "./components.js";
import { createDiv, createElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, sumBy } from "./format.js";
import { createHistoryCard } from "./history-card.js";
import { createNodeStatistic, createShardStatistic } from "./nodes-page.js";
import { createQueueTable, getLongestWaitMillis } from "./team-pages.js";
import { createThreadCard } from "./thread-card.js";

const LISTED_TEAM_COUNT = 8;

/** @param {ClusterOverview} cluster */
function createStatistics({ timeMillis, teams, workers, nodes, tables }) {
  const capacity = sumBy(workers, (worker) => worker.threadCapacity);
  const reservedThreads = sumBy(teams, (team) => team.reservedThreads);
  const waitingTeams = teams
    .filter((team) => team.status.queuedCount > 0)
    .sort((first, second) => first.headSubmittedAtMillis - second.headSubmittedAtMillis);
  const longestWaiting = waitingTeams.at(0);
  return [
    createStatistic(
      "Running",
      formatCount(sumBy(teams, (team) => team.status.runningCount)),
      `in ${formatQuantity(teams.filter((team) => team.status.runningCount > 0).length, "team")}`,
    ),
    createStatistic(
      "Queued",
      formatCount(sumBy(teams, (team) => team.status.queuedCount)),
      `in ${formatQuantity(waitingTeams.length, "team")}`,
    ),
    createStatistic(
      "Longest wait",
      longestWaiting ? formatDuration(getLongestWaitMillis(longestWaiting, timeMillis)) : "–",
      longestWaiting?.status.team.name ?? "no ticket is queued",
    ),
    createStatistic(
      "Threads reserved",
      `${formatCount((100 * reservedThreads) / Math.max(1, capacity))}%`,
      `${formatCount(reservedThreads)} of ${formatCount(capacity)}`,
    ),
    createNodeStatistic("Nodes", nodes),
    createShardStatistic(tables),
  ];
}

/** @type {(identity: Identity) => Page} */
export function createOverviewPage(identity) {
  const statistics = createDiv("statistics");
  const threads = createThreadCard(null);
  const history = createHistoryCard(null);
  const queues = createDiv("");
  return {
    title: "Overview",
    element: createDiv(
      "stack",
      statistics,
      threads.element,
      history.element,
      createCard("Busiest teams", [createElement("a", { href: "#/teams" }, "All teams")], queues),
    ),
    async refresh() {
      const [cluster, heads] = await Promise.all([fetchCluster(), fetchQueueHeads(), history.refresh()]);
      updateChildren(statistics, ...createStatistics(cluster));
      threads.showCluster(cluster);
      const busiest = cluster.teams.toSorted(
        ({ status: first }, { status: second }) =>
          second.queuedCount - first.queuedCount || second.runningCount - first.runningCount,
      );
      updateChildren(
        queues,
        createQueueTable(busiest.slice(0, LISTED_TEAM_COUNT), heads, cluster.timeMillis, identity),
      );
    },
  };
}
