// The requests to the coordinator.

/** @import { ClusterOverview, Identity, Point, QueryProfile, ResultRow, Team, Ticket } from "./types.js" */

/** A local cluster has no passwords, so the console names the user. With TLS it has a sign-in form. */
export const IS_LOCAL_CLUSTER = location.protocol === "http:";

export const HTTP_UNAVAILABLE = 503;
const REQUEST_TIMEOUT_MILLIS = 6000;

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Only this page's memory has them. The browser would keep those of its own dialog for all tabs, until it exits. */
let credentials = "";

/** @type {(userName: string, password: string) => void} */
export function setCredentials(userName, password) {
  credentials = `${userName}:${password}`;
}

/** @param {string} userName */
export function setLocalUser(userName) {
  sessionStorage.setItem("user", userName);
}

/**
 * @template Reply
 * @param {string} path
 * @param {RequestInit} [options]
 * @returns {Promise<Reply>}
 */
async function sendRequest(path, options = {}) {
  const login = IS_LOCAL_CLUSTER ? `${sessionStorage.getItem("user") || "admin"}:` : credentials;
  const response = await fetch(location.origin + path, {
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    // This also keeps the browser from opening its dialog.
    credentials: "omit",
    headers: { Authorization: `Basic ${btoa(String.fromCharCode(...new TextEncoder().encode(login)))}` },
    ...options,
  }).catch((error) => {
    const otherCause = error.name === "TimeoutError" ? ", or is waiting for the managers" : "";
    throw new ApiError(HTTP_UNAVAILABLE, `the coordinator is not answering${otherCause}`);
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, body.error.message);
  }
  return body;
}

/**
 * @param {string} name
 * @param {Record<string, string | number | null>} [parameters] a null value is omitted
 */
function formatPath(name, parameters = {}) {
  const pairs = Object.entries(parameters).flatMap(([key, value]) => (value === null ? [] : [[key, String(value)]]));
  return `/console/api/${name}?${new URLSearchParams(pairs)}`;
}

/** @type {() => Promise<Identity>} */
export const fetchIdentity = () => sendRequest(formatPath("identity"));

/** Also dispatches the event `overviewage`, because the coordinator repeats its last overview while it has no newer one. */
export async function fetchCluster() {
  /** @type {{ overview: ClusterOverview, ageMillis: number }} */
  const { overview, ageMillis } = await sendRequest(formatPath("cluster"));
  dispatchEvent(new CustomEvent("overviewage", { detail: ageMillis }));
  return overview;
}

/** @type {(team: string | null, seconds: number) => Promise<Point[]>} */
export const fetchHistory = (team, seconds) => sendRequest(formatPath("history", { team, seconds }));

/** @type {() => Promise<Ticket[]>} */
export const fetchQueueHeads = () => sendRequest(formatPath("queue-heads"));

/** @type {(criteria: Record<string, string | number | null>) => Promise<Ticket[]>} */
export const fetchTickets = (criteria) => sendRequest(formatPath("tickets", criteria));

/** @type {(id: string) => Promise<Ticket & { profile: QueryProfile | null, blocked_by_team: string | null, is_blocker_visible: boolean }>} */
export const fetchTicket = (id) => sendRequest(formatPath("ticket", { id }));

/** @type {(ticketId: number) => Promise<Ticket>} */
export const cancelTicket = (ticketId) => sendRequest(`/v1/queries/${ticketId}`, { method: "DELETE" });

/** @type {(ticketId: number, priority: string) => Promise<Ticket>} */
export const setTicketPriority = (ticketId, priority) =>
  sendRequest(`/v1/queries/${ticketId}`, { method: "PATCH", body: JSON.stringify({ priority }) });

/** @type {(team: string, options: Record<string, string | boolean>) => Promise<Team>} */
export const alterTeam = (team, options) =>
  sendRequest(formatPath("team", { team }), { method: "PATCH", body: JSON.stringify(options) });

const QUERY_POLL_INTERVAL_MILLIS = 150;

/**
 * Runs a query under a ticket, and cancels it once `isNeeded` returns false, or when the page is closed or reloaded.
 *
 * @param {string} sql
 * @param {() => boolean} isNeeded
 * @param {(ticket: Ticket) => void} onUnfinished gets each status of the ticket before its end
 * @returns {Promise<ResultRow[]>}
 */
export async function runQuery(sql, isNeeded, onUnfinished) {
  /** @type {Ticket} */
  let ticket = await sendRequest("/v1/queries", { method: "POST", body: JSON.stringify({ sql }) });
  const path = `/v1/queries/${ticket.ticket_id}`;
  const cancelOnUnload = () => sendRequest(path, { method: "DELETE", keepalive: true, signal: null }).catch(() => {});
  // The listener outlasts a failed poll, because the ticket does.
  addEventListener("pagehide", cancelOnUnload);
  while (ticket.finished_at === null) {
    onUnfinished(ticket);
    await new Promise((resolve) => setTimeout(resolve, QUERY_POLL_INTERVAL_MILLIS));
    ticket = await (isNeeded() ? sendRequest(path) : cancelTicket(ticket.ticket_id));
  }
  removeEventListener("pagehide", cancelOnUnload);
  if (ticket.error) {
    throw new Error(ticket.error.message);
  }
  /** @type {{ columns: { name: string }[], rows: unknown[][] }} */
  const { columns, rows } = await sendRequest(`${path}/result`);
  return rows.map((row) => Object.fromEntries(columns.map(({ name }, index) => [name, String(row[index] ?? "")])));
}
