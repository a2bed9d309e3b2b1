// The elements that several pages share.

/** @import { Child, Column } from "./types.js" */
import { createDiv, createElement, createSpan, updateChildren } from "./dom.js";

/** @type {Record<string, string>} */
const CLASS_NAMES_BY_STATE = {
  running: "info",
  leader: "info",
  succeeded: "good",
  live: "good",
  healthy: "good",
  queued: "warning",
  paused: "warning",
  draining: "warning",
  degraded: "warning",
  "too few racks": "warning",
  unresponsive: "warning",
  failed: "bad",
  dead: "bad",
  unavailable: "bad",
};

const TOOLTIP_OFFSET_PIXELS = 14;
const tooltip = document.body.appendChild(
  createElement("div", { className: "tooltip", role: "tooltip", hidden: true }),
);

/** @type {(state: string) => HTMLElement} */
export const createBadge = (state) => createSpan(`badge ${CLASS_NAMES_BY_STATE[state] ?? ""}`, state);

/** @type {(team: string) => HTMLElement} */
export const createTeamLink = (team) => createElement("a", { href: `#/teams/${encodeURIComponent(team)}` }, team);

/** @type {(ticketId: number) => HTMLElement} */
export const createTicketLink = (ticketId) => createElement("a", { href: `#/queries/${ticketId}` }, String(ticketId));

/** @type {(title: string, controls: Child[], ...children: Child[]) => HTMLElement} */
export const createCard = (title, controls, ...children) =>
  createElement(
    "section",
    { className: "card", ariaLabel: title },
    createElement("header", {}, createElement("h2", {}, title), ...controls),
    ...children,
  );

/** @type {(label: string, value: string, detail: string, valueClassName?: string) => HTMLElement} */
export const createStatistic = (label, value, detail, valueClassName = "") =>
  createDiv(
    "card statistic",
    createSpan("muted", label),
    createElement("strong", { className: valueClassName }, value),
    createSpan("muted", detail),
  );

/** @type {(value: number, max: number, label: string) => HTMLElement} */
export const createProgressBar = (value, max, label) =>
  createSpan("progress-bar", label, createElement("progress", { max: Math.max(1, max), value }));

/** @type {<Row>(title: string, render: Column<Row>["render"]) => Column<Row>} */
export const createNumberColumn = (title, render) => ({ title, className: "number", render });

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Column<NoInfer<Row>>[]} columns
 * @param {string} emptyMessage
 */
export function createTable(rows, columns, emptyMessage) {
  if (rows.length === 0) {
    return createDiv("empty", emptyMessage);
  }
  const headers = columns.map(({ title, className = "" }) => createElement("th", { className }, title));
  const bodyRows = rows.map((row) =>
    createElement(
      "tr",
      {},
      ...columns.map(({ render, className = "" }) => createElement("td", { className }, ...[render(row)].flat())),
    ),
  );
  return createDiv(
    "table",
    createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, ...headers)),
      createElement("tbody", {}, ...bodyRows),
    ),
  );
}

/**
 * Returns a group of buttons of which one is selected.
 *
 * @template {string} Choice
 * @param {Choice[]} choices
 * @param {(choice: Choice) => void} onSelect
 * @param {string} initialChoice
 */
export function createSelector(choices, onSelect, initialChoice = choices[0]) {
  const buttons = choices.map((choice, index) =>
    createElement(
      "button",
      {
        ariaPressed: String(choice === initialChoice),
        onclick() {
          buttons.forEach((button, buttonIndex) => (button.ariaPressed = String(buttonIndex === index)));
          onSelect(choice);
        },
      },
      choice,
    ),
  );
  return createDiv("selector", ...buttons);
}

/**
 * @param {MouseEvent} event
 * @param {string} title
 * @param {string[]} lines
 */
export function showTooltip(event, title, lines) {
  updateChildren(tooltip, createElement("strong", {}, title), ...lines.map((line) => createDiv("", line)));
  tooltip.hidden = false;
  tooltip.style.left = `${Math.min(event.clientX + TOOLTIP_OFFSET_PIXELS, innerWidth - tooltip.offsetWidth)}px`;
  tooltip.style.top = `${Math.min(event.clientY + TOOLTIP_OFFSET_PIXELS, innerHeight - tooltip.offsetHeight)}px`;
}

export function hideTooltip() {
  tooltip.hidden = true;
}
