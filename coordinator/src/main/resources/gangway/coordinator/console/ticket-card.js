// The searchable list of tickets.

/** @import { Child, Column, Page, Ticket } from "./types.js" */
import { createCancelButton, getActionCount, requestRefresh } from "./actions.js";
import { fetchTickets } from "./api.js";
import {
  createBadge,
  createCard,
  createNumberColumn,
  createSelector,
  createTable,
  createTeamLink,
  createTicketLink,
} from "./components.js";
import { createDiv, createElement, createSpan, updateChildren } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

/** Equals the page size of TicketSearch. */
const PAGE_SIZE = 100;

/** A search of the history is repeated at this interval. */
const SEARCH_INTERVAL_MILLIS = 10_000;

/** @type {(ticket: Ticket) => string} */
export const formatWait = (ticket) => formatDuration(ticket.wait_ms);

/** @type {(ticket: Ticket) => string} */
export const formatRunTime = (ticket) => (ticket.admitted_at === null ? "–" : formatDuration(ticket.run_ms));

/**
 * Returns the time until an expected event. The current time is derived from the ticket, because the browser's clock may differ.
 *
 * @param {Ticket} ticket
 * @param {string} time
 */
export function formatTimeUntil(ticket, time) {
  const nowMillis = Date.parse(ticket.submitted_at) + ticket.wait_ms + ticket.run_ms;
  return formatDuration(Math.max(1000, Date.parse(time) - nowMillis));
}

/** @type {(ticket: Ticket, verb: string, time: string | null) => Child} */
const createForecastLine = (ticket, verb, time) =>
  time !== null && createDiv("muted", `${verb} in ${formatTimeUntil(ticket, time)}`);

/** @type {(ticket: Ticket) => string | null} */
export const formatProgress = ({ state, progress }) =>
  state === "running" && progress !== null ? `${Math.round(100 * progress)}%` : null;

/** @type {Column<Ticket>[]} */
const TICKET_COLUMNS = [
  { title: "Ticket", render: (ticket) => createTicketLink(ticket.ticket_id) },
  { title: "State", render: (ticket) => createBadge(ticket.state) },
  { title: "Submitted", render: (ticket) => new Date(ticket.submitted_at).toLocaleString() },
  { title: "Team", render: (ticket) => createTeamLink(ticket.team) },
  {
    title: "User",
    render: (ticket) => [ticket.user_name, ticket.priority !== "normal" && createDiv("muted", ticket.priority)],
  },
  createNumberColumn("Workers", (ticket) => formatCount(ticket.worker_count)),
  createNumberColumn("Threads", (ticket) => formatCount(ticket.reserved_threads)),
  createNumberColumn("Wait", (ticket) => [
    formatWait(ticket),
    createForecastLine(ticket, "starts", ticket.expected_start_at),
  ]),
  createNumberColumn("Run time", (ticket) => [
    [formatRunTime(ticket), formatProgress(ticket)].filter(Boolean).join(" · "),
    createForecastLine(ticket, "ends", ticket.expected_finish_at),
  ]),
  {
    title: "Statement",
    className: "wide",
    render: (ticket) => [
      createElement("code", {}, ticket.sql),
      createDiv(
        "muted",
        ticket.position === null
          ? (ticket.error?.message ?? null)
          : `Position ${ticket.position} · ${ticket.blocked_reason}`,
      ),
    ],
  },
  { title: "", render: createCancelButton },
];

/**
 * The criteria are part of the URL's fragment, so that going back shows the same list.
 *
 * @param {string | null} team null for every team that the user may see
 * @returns {Page}
 */
export function createTicketCard(team) {
  const criteria = new URLSearchParams(location.hash.split("?")[1]);
  /** @type {string | null} */
  let shownCriteria = null;
  let shownActionCount = 0;
  let nextSearchMillis = Infinity;

  /** @type {(name: string, value: string) => void} */
  function setCriterion(name, value) {
    criteria.delete("after");
    criteria.set(name, value);
    history.replaceState(null, "", `${location.hash.split("?")[0]}?${criteria}`);
    shownCriteria = null;
    requestRefresh();
  }

  /** @type {(label: string, name: string, type: string) => HTMLElement} */
  function createField(label, name, type) {
    const input = createElement("input", { type, value: criteria.get(name) ?? "" });
    input.onchange = () => setCriterion(name, input.value);
    return createElement("label", {}, label, input);
  }

  const getState = () => criteria.get("state") ?? "running";
  const selector = createSelector(
    ["running", "queued", "succeeded", "failed", "cancelled", "all"],
    (choice) => setCriterion("state", choice),
    getState(),
  );
  const fields = createElement(
    "fieldset",
    {},
    createField("Statement, user or application", "text", "search"),
    createField("Active at", "time", "datetime-local"),
    createField("Minimum duration (s)", "seconds", "number"),
  );
  const pager = createDiv("heading");
  const table = createDiv("");
  return {
    title: "Queries",
    element: createCard("Queries", [pager, selector], fields, table),
    async refresh() {
      const state = getState();
      const [text, time, seconds] = ["text", "time", "seconds"].map((name) => criteria.get(name) || null);
      // The last ticket id of each earlier page.
      const cursors = criteria.get("after")?.split(",").filter(Boolean) ?? [];
      const page = cursors.length;
      const requestedCriteria = String(criteria);
      // Such a search reads the whole history from the managers, so the timer rarely repeats it.
      const readsHistory =
        !["running", "queued"].includes(state) && (state === "all" || text || time || seconds || page);
      const actionCount = getActionCount();
      const isCurrent = shownActionCount === actionCount && performance.now() < nextSearchMillis;
      if (readsHistory && shownCriteria === requestedCriteria && isCurrent) {
        return;
      }
      const tickets = await fetchTickets({
        team,
        state: state === "all" ? null : state,
        text,
        active_at_ms: time && Date.parse(time),
        min_seconds: seconds,
        after: cursors.at(-1) ?? null,
      });
      shownCriteria = requestedCriteria;
      shownActionCount = actionCount;
      nextSearchMillis = performance.now() + SEARCH_INTERVAL_MILLIS;
      /** @type {(label: string, target: (string | number)[]) => HTMLElement} */
      const createPageButton = (label, target) =>
        createElement("button", { onclick: () => setCriterion("after", target.join()) }, label);
      updateChildren(
        pager,
        tickets.length > 0 && createSpan("muted", `${page * PAGE_SIZE + 1} to ${page * PAGE_SIZE + tickets.length}`),
        page > 0 && createPageButton("Previous", cursors.slice(0, -1)),
        tickets.length === PAGE_SIZE && createPageButton("Next", [...cursors, tickets[PAGE_SIZE - 1].ticket_id]),
      );
      updateChildren(table, createTable(tickets, TICKET_COLUMNS, "No query matches."));
    },
  };
}
