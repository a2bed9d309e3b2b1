// The pages that search the query history and show the usage. Their queries run under the user's own tickets.

/** @import { Column, Page, ResultRow, Ticket } from "./types.js" */
import { runQuery } from "./api.js";
import { createBadge, createCard, createNumberColumn, createSelector, createTable } from "./components.js";
import { createDiv, createElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const MAX_ROW_COUNT = 200;
const MAX_USAGE_ROW_COUNT = 5000;
const SEARCH_PREFIX = "/* console */";

/** @type {(text: string) => string} */
const quoteLiteral = (text) => `'${text.replaceAll("'", "''")}'`;

/**
 * Returns a function that shows the result of a query in `container`. Only its latest call is shown.
 *
 * @param {HTMLElement} container
 */
function createResultView(container) {
  let latestCallIndex = 0;
  return async (/** @type {string} */ sql, /** @type {(rows: ResultRow[]) => HTMLElement[]} */ render) => {
    const callIndex = ++latestCallIndex;
    const isCurrent = () => callIndex === latestCallIndex && container.isConnected;
    /** @param {Ticket} ticket */
    function showState({ state, blocked_reason: reason }) {
      if (isCurrent()) {
        updateChildren(container, createDiv("empty", `The query is ${state}${reason ? ` (${reason})` : ""}.`));
      }
    }
    updateChildren(container, createDiv("empty", "The query is being submitted."));
    const children = await runQuery(`${SEARCH_PREFIX} ${sql}`, isCurrent, showState).then(render, (error) => [
      createElement("p", { className: "banner bad", role: "alert" }, error.message),
    ]);
    if (isCurrent()) {
      container.replaceChildren(...children);
    }
  };
}

/** @type {Column<ResultRow>[]} */
const STATEMENT_COLUMNS = [
  { title: "Submitted", render: (row) => new Date(Number(row.submitted_ms)).toLocaleString() },
  { title: "State", render: (row) => createBadge(row.state) },
  { title: "Team", render: (row) => row.team },
  { title: "User", render: (row) => [row.user_name, createDiv("muted", row.client_address)] },
  createNumberColumn("Rows", (row) => (row.row_count === "" ? "–" : formatCount(Number(row.row_count)))),
  createNumberColumn("CPU time", (row) => formatDuration(Number(row.cpu_ms))),
  {
    title: "Statement",
    className: "wide",
    render: (row) => [
      createElement("code", { title: row.sql }, row.sql),
      createDiv("muted", row.sqlstate ? `${row.sqlstate} ${row.error_message}` : row.tables),
    ],
  },
];

/**
 * @param {URLSearchParams} criteria
 * @param {ResultRow} [previousRow] the last row of the previous page
 */
function formatSearch(criteria, previousRow) {
  /** @type {Record<string, (literal: string) => string>} */
  const formattersByName = {
    text: (literal) => `strpos(lower(sql), lower(${literal})) > 0`,
    user: (literal) => `user_name = ${literal}`,
    team: (literal) => `team = ${literal}`,
    table: (literal) => `(${literal} = ANY (tables_read) OR ${literal} = ANY (tables_written))`,
    from: (literal) => `submitted_at >= ${literal}`,
    to: (literal) => `submitted_at < ${literal}`,
    state: (literal) =>
      literal === "'denied'" ? "sqlstate = '42501'" : literal === "'all'" ? "true" : `state = ${literal}`,
  };
  const conditions = Object.entries(formattersByName).flatMap(([name, format]) => {
    const value = criteria.get(name);
    return value ? [format(quoteLiteral(["from", "to"].includes(name) ? new Date(value).toISOString() : value))] : [];
  });
  if (previousRow) {
    const [time, id] = [previousRow.submitted_text, previousRow.id_text].map(quoteLiteral);
    conditions.push(`submitted_at <= ${time} AND (submitted_at < ${time} OR statement_id < ${id})`);
  }
  // A search would otherwise find the earlier searches. The comment alone must not hide a statement.
  conditions.push(`NOT (starts_with(sql, '${SEARCH_PREFIX}') AND state = 'succeeded' AND cardinality(tables_written) = 0
    AND tables_read <@ '{gangway.query_history,gangway.usage,gangway.stored_statements}' AND cardinality(tables_read) > 0)`);
  return `SELECT extract(epoch FROM submitted_at) * 1000 AS submitted_ms, state, team, user_name, client_address, row_count, cpu_ms,
    left(sql, 4000) AS sql, sqlstate, error_message, array_to_string(tables_written || tables_read, ', ') AS tables,
    submitted_at::text AS submitted_text, statement_id::text AS id_text
    FROM gangway.query_history WHERE ${conditions.join(" AND ")} ORDER BY submitted_at DESC, statement_id DESC LIMIT ${MAX_ROW_COUNT}`;
}

/** @type {(title: string, element: HTMLElement, load: () => unknown) => Page} */
function createQueriedPage(title, element, load) {
  let isLoaded = false;
  return {
    title,
    element,
    // Each query takes a ticket, so the refresh timer repeats none.
    async refresh() {
      if (!isLoaded) {
        isLoaded = true;
        load();
      }
    },
  };
}

/** The criteria are part of the URL's fragment, so that a search can be shared. */
export function createHistoryPage() {
  const criteria = new URLSearchParams(location.hash.split("?")[1]);
  const results = createDiv("");
  const showResult = createResultView(results);
  function search() {
    history.replaceState(null, "", `#/history?${criteria}`);
    showPage(new URLSearchParams(criteria));
  }
  /** @type {(searchedCriteria: URLSearchParams, previousRow?: ResultRow) => void} */
  function showPage(searchedCriteria, previousRow) {
    showResult(formatSearch(searchedCriteria, previousRow), (rows) => [
      createTable(rows, STATEMENT_COLUMNS, previousRow ? "No older statement matches." : "No statement matches."),
      ...(rows.length === MAX_ROW_COUNT
        ? [createElement("button", { onclick: () => showPage(searchedCriteria, rows.at(-1)) }, "Older")]
        : []),
    ]);
  }
  /** @type {(label: string, name: string, type?: string) => HTMLElement} */
  function createField(label, name, type = "search") {
    const input = createElement("input", { type, value: criteria.get(name) ?? "" });
    input.oninput = () => criteria.set(name, input.value.trim());
    return createElement("label", {}, label, input);
  }
  const form = createElement(
    "form",
    {},
    createElement(
      "fieldset",
      {},
      createField("Statement contains", "text"),
      createField("Sent by user", "user"),
      createField("Team", "team"),
      createField("Table, as schema.name", "table"),
      createField("From", "from", "datetime-local"),
      createField("Until", "to", "datetime-local"),
      createElement("button", { className: "primary" }, "Search"),
    ),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    search();
  };
  const selector = createSelector(
    ["all", "succeeded", "failed", "cancelled", "denied"],
    (state) => {
      criteria.set("state", state);
      search();
    },
    criteria.get("state") ?? "all",
  );
  return createQueriedPage("History", createCard("History", [selector], form, results), search);
}

export function createUsagePage() {
  const results = createDiv("");
  const showResult = createResultView(results);
  /** @param {string} grouping */
  function showUsage(grouping) {
    const isByUser = grouping === "by user";
    const keys = isByUser ? "team, user_name" : "team";
    /** @type {Column<ResultRow>[]} */
    const columns = [
      { title: "Month (UTC)", render: (row) => row.month },
      { title: "Team", render: (row) => row.team },
      ...(isByUser ? [{ title: "User", render: (/** @type {ResultRow} */ row) => row.user_name }] : []),
      createNumberColumn("Statements", (row) => formatCount(Number(row.query_count))),
      createNumberColumn("CPU time", (row) => formatDuration(Number(row.cpu_ms))),
      createNumberColumn("Reserved thread time", (row) => formatDuration(Number(row.reserved_thread_ms))),
    ];
    showResult(
      `SELECT to_char(day, 'YYYY-MM') AS month, ${keys}, sum(query_count) AS query_count, sum(cpu_ms) AS cpu_ms,
      sum(reserved_thread_ms) AS reserved_thread_ms FROM gangway.usage GROUP BY 1, ${keys}
      ORDER BY 1 DESC, sum(cpu_ms) DESC, ${keys} LIMIT ${MAX_USAGE_ROW_COUNT}`,
      (rows) => [
        createTable(rows, columns, "No usage is recorded yet."),
        ...(rows.length === MAX_USAGE_ROW_COUNT ? [createDiv("empty", "Earlier months are in gangway.usage.")] : []),
      ],
    );
  }
  const card = createCard("Usage", [createSelector(["by team", "by user"], showUsage)], results);
  return createQueriedPage("Usage", card, () => showUsage("by team"));
}
