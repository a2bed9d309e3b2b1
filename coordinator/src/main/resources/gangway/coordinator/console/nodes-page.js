// The health of nodes and replicas.

/** @import { ClusterOverview, NodeStatus, Page, TableHealth } from "./types.js" */
import { requestRefresh } from "./actions.js";
import { fetchCluster } from "./api.js";
import {
  createBadge,
  createCard,
  createNumberColumn,
  createProgressBar,
  createStatistic,
  createTable,
} from "./components.js";
import { createDiv, createElement, updateChildren } from "./dom.js";
import { compareNames, formatBytes, formatCount, sumBy } from "./format.js";

const MAX_ROW_COUNT = 100;

/**
 * @param {string} label
 * @param {NodeStatus[]} nodes
 */
export function createNodeStatistic(label, nodes) {
  const deadCount = nodes.filter((node) => node.state === "dead").length;
  return createStatistic(
    label,
    `${formatCount(nodes.length - deadCount)} / ${formatCount(nodes.length)}`,
    deadCount > 0 ? `${deadCount} dead` : "all live",
    deadCount > 0 ? "bad" : "good",
  );
}

/** @param {TableHealth[]} tables */
export function createShardStatistic(tables) {
  const shardCount = sumBy(tables, (table) => table.shardCount);
  const degradedCount = sumBy(tables, (table) => table.degradedShardCount);
  const unavailableCount = sumBy(tables, (table) => table.unavailableShardCount);
  const value = `${formatCount(shardCount - degradedCount - unavailableCount)} / ${formatCount(shardCount)}`;
  return degradedCount + unavailableCount === 0
    ? createStatistic("Healthy shards", value, "all replicas in sync", "good")
    : createStatistic(
        "Healthy shards",
        value,
        `${degradedCount} degraded, ${unavailableCount} unavailable`,
        unavailableCount > 0 ? "bad" : "warning",
      );
}

/** @param {TableHealth[]} tables */
function createRackStatistic(tables) {
  const shardCount = sumBy(tables, (table) => table.shardCount);
  const lowDiversityCount = sumBy(tables, (table) => table.lowDiversityShardCount);
  return createStatistic(
    "Rack diversity",
    `${formatCount(shardCount - lowDiversityCount)} / ${formatCount(shardCount)}`,
    lowDiversityCount > 0 ? `${formatCount(lowDiversityCount)} in too few racks` : "all shards span the racks",
    lowDiversityCount > 0 ? "warning" : "good",
  );
}

/** @type {(cluster: ClusterOverview) => boolean} */
const hasRacks = (cluster) => cluster.nodes.some((node) => node.rack);

/** @type {(rowCount: number) => HTMLElement | false} */
const createOverflowNote = (rowCount) =>
  rowCount > MAX_ROW_COUNT &&
  createDiv(
    "empty",
    `${formatCount(rowCount - MAX_ROW_COUNT)} more. Unhealthy ones are listed first; use the filter to find others.`,
  );

/**
 * @param {ClusterOverview} cluster
 * @param {string} filterText
 */
function createWorkerTable(cluster, filterText) {
  const nodesByName = new Map(cluster.nodes.filter((node) => node.role === "worker").map((node) => [node.name, node]));
  const rows = cluster.workers
    .map((worker) => {
      const { state = "live", rack = null } = nodesByName.get(worker.name) ?? {};
      return { ...worker, rack, state: state === "live" && !worker.hasReplied ? "unresponsive" : state };
    })
    .filter((worker) => [worker.name, worker.host, worker.rack].some((text) => text?.includes(filterText)))
    .sort(
      (first, second) =>
        Number(first.state === "live") - Number(second.state === "live") || compareNames(first.name, second.name),
    );
  return [
    createTable(
      rows.slice(0, MAX_ROW_COUNT),
      [
        { title: "Name", render: (worker) => worker.name },
        { title: "State", render: (worker) => createBadge(worker.state) },
        ...(hasRacks(cluster)
          ? [{ title: "Rack", render: (/** @type {{ rack: string | null }} */ worker) => worker.rack ?? "none" }]
          : []),
        { title: "Host", className: "wide", render: (worker) => worker.host },
        createNumberColumn(
          "Reserved threads",
          (worker) =>
            worker.hasReplied &&
            createProgressBar(
              worker.reservedThreads,
              worker.threadCapacity,
              `${worker.reservedThreads} of ${worker.threadCapacity}`,
            ),
        ),
        createNumberColumn("Running threads", (worker) => worker.hasReplied && formatCount(worker.runningThreads)),
        createNumberColumn("Queries", (worker) => worker.hasReplied && formatCount(worker.queryCount)),
        createNumberColumn("Borrowed memory", (worker) => worker.hasReplied && formatBytes(worker.reservedMemoryBytes)),
        createNumberColumn("Spill files", (worker) => worker.hasReplied && formatBytes(worker.temporaryFileBytes)),
      ],
      "No workers.",
    ),
    createOverflowNote(rows.length),
  ];
}

/** @type {(table: TableHealth) => string} */
function getTableState(table) {
  if (table.unavailableShardCount > 0) {
    return "unavailable";
  }
  if (table.degradedShardCount > 0) {
    return "degraded";
  }
  return table.lowDiversityShardCount > 0 ? "too few racks" : "healthy";
}

/**
 * @param {TableHealth[]} tables
 * @param {boolean} showsRacks
 */
function createReplicaTable(tables, showsRacks) {
  const rackColumn = createNumberColumn("In too few racks", (/** @type {TableHealth} */ table) =>
    formatCount(table.lowDiversityShardCount),
  );
  const rows = tables.toSorted(
    (first, second) =>
      second.unavailableShardCount - first.unavailableShardCount ||
      second.degradedShardCount - first.degradedShardCount ||
      second.lowDiversityShardCount - first.lowDiversityShardCount ||
      second.byteCount - first.byteCount,
  );
  return [
    createTable(
      rows.slice(0, MAX_ROW_COUNT),
      [
        { title: "Table", render: (table) => table.name },
        { title: "State", className: "wide", render: (table) => createBadge(getTableState(table)) },
        createNumberColumn("Shards", (table) => formatCount(table.shardCount)),
        createNumberColumn("Hot keys", (table) => formatCount(table.hotKeyCount)),
        createNumberColumn("Degraded", (table) => formatCount(table.degradedShardCount)),
        createNumberColumn("Unavailable", (table) => formatCount(table.unavailableShardCount)),
        ...(showsRacks ? [rackColumn] : []),
        createNumberColumn("Fewest readable replicas", (table) => formatCount(table.minReplicaCount)),
        createNumberColumn("Rows", (table) => formatCount(table.rowCount)),
        createNumberColumn("Size", (table) => formatBytes(table.byteCount)),
      ],
      "No tables.",
    ),
    createOverflowNote(rows.length),
  ];
}

/** @param {NodeStatus[]} nodes */
function createNodeTable(nodes) {
  return createTable(
    nodes,
    [
      { title: "Name", render: (node) => node.name },
      {
        title: "State",
        className: "wide",
        render: (node) => [createBadge(node.state), node.isLeader && createBadge("leader")],
      },
      { title: "Address", render: (node) => node.address },
    ],
    "No nodes.",
  );
}

/** @returns {Page} */
export function createNodesPage() {
  const filter = createElement("input", {
    type: "search",
    placeholder: "Name, host or rack",
    ariaLabel: "Filter by name, host or rack",
    oninput: requestRefresh,
  });
  const statistics = createDiv("statistics");
  const [managers, coordinators, replicas, workers] = Array.from({ length: 4 }, () => createDiv(""));
  return {
    title: "Nodes",
    element: createDiv(
      "stack",
      createDiv("heading", createElement("h1", {}, "Nodes and replicas"), filter),
      statistics,
      createDiv("columns", createCard("Managers", [], managers), createCard("Coordinators", [], coordinators)),
      createCard("Replicas", [], replicas),
      createCard("Workers", [], workers),
    ),
    async refresh() {
      const cluster = await fetchCluster();
      /** @type {(role: string, filterText?: string) => NodeStatus[]} */
      const listNodes = (role, filterText = "") =>
        cluster.nodes.filter((node) => node.role === role && `${node.name} ${node.address}`.includes(filterText));
      updateChildren(
        statistics,
        createNodeStatistic("Managers", listNodes("manager")),
        createNodeStatistic("Coordinators", listNodes("coordinator")),
        createNodeStatistic("Workers", listNodes("worker")),
        createShardStatistic(cluster.tables),
        hasRacks(cluster) && createRackStatistic(cluster.tables),
      );
      updateChildren(managers, createNodeTable(listNodes("manager", filter.value)));
      updateChildren(coordinators, createNodeTable(listNodes("coordinator", filter.value)));
      updateChildren(
        replicas,
        ...createReplicaTable(
          cluster.tables.filter((table) => table.name.includes(filter.value)),
          hasRacks(cluster),
        ),
      );
      updateChildren(workers, ...createWorkerTable(cluster, filter.value));
    },
  };
}
