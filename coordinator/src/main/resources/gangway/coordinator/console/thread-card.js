// The heat map of threads by team and worker.

/** @import { ClusterOverview } from "./types.js" */
/** @import { HeatMapRow } from "./heat-map.js" */
import { requestRefresh } from "./actions.js";
import { createCard, createSelector, createTeamLink } from "./components.js";
import { createElement } from "./dom.js";
import { compareNames, formatCount, sumBy } from "./format.js";
import { HeatMap } from "./heat-map.js";

const DEFAULT_TEAM_COUNT = 15;

/** @param {string | null} team the only team to show, or null for the teams with the most threads */
export function createThreadCard(team) {
  /** @type {"reserved" | "running"} */
  let measure = "reserved";
  let showsAllTeams = false;
  const heatMap = new HeatMap("at limit");
  const expandButton = createElement("button", {
    hidden: true,
    onclick() {
      showsAllTeams = !showsAllTeams;
      requestRefresh();
    },
  });
  const selector = createSelector(["reserved", "running"], (choice) => {
    measure = choice;
    requestRefresh();
  });

  /** @param {ClusterOverview} cluster */
  function showCluster({ teams, workers, threads }) {
    const totalField = measure === "reserved" ? "reservedThreads" : "runningThreads";
    /** @type {(index: number, threadCount: number, limit: number) => number} */
    const computeFraction = (index, threadCount, limit) =>
      !workers[index].hasReplied ? NaN : threadCount / Math.max(1, limit);
    /** @type {HeatMapRow[]} */
    const rows = [
      {
        label: createElement("strong", {}, "All teams"),
        summary: formatCount(sumBy(workers, (worker) => worker[totalField])),
        getFraction: (index) => computeFraction(index, workers[index][totalField], workers[index].threadCapacity),
        describeCell: (index) => [
          `${workers[index].reservedThreads} reserved of capacity ${workers[index].threadCapacity}`,
          `${workers[index].runningThreads} running`,
        ],
      },
    ];
    const limitsByTeam = new Map(teams.map(({ status }) => [status.team.name, status.team.settings.threadLimit]));
    const candidates = threads
      .filter((row) => team === null || row.team === team)
      .map((row) => ({ ...row, total: sumBy(row[measure], Number) }))
      .sort((first, second) => second.total - first.total);
    // Name order keeps a team in the same row between refreshes.
    const shown = candidates
      .slice(0, showsAllTeams ? undefined : DEFAULT_TEAM_COUNT)
      .sort((first, second) => compareNames(first.team, second.team));
    for (const row of shown) {
      const limit = limitsByTeam.get(row.team) ?? Infinity;
      rows.push({
        label: createTeamLink(row.team),
        summary: formatCount(row.total),
        getFraction: (index) => computeFraction(index, row[measure][index], limit),
        describeCell: (index) => [
          row.team,
          `${row.reserved[index]} reserved of limit ${limit}`,
          `${row.running[index]} running`,
        ],
      });
    }
    expandButton.hidden = candidates.length <= DEFAULT_TEAM_COUNT;
    expandButton.textContent = showsAllTeams
      ? `Show the top ${DEFAULT_TEAM_COUNT}`
      : `Show all ${candidates.length} active teams`;
    heatMap.setRows(workers, rows);
  }

  return { element: createCard("Threads by team and worker", [expandButton, selector], heatMap.element), showCluster };
}
