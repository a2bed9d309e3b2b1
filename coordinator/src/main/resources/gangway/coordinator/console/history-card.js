// Charts of the queue, the waits and the throughput over time.

/** @import { Point } from "./types.js" */
import { requestRefresh } from "./actions.js";
import { fetchHistory } from "./api.js";
import { createCard, createSelector, hideTooltip, showTooltip } from "./components.js";
import { createDiv, createSpan, createSvg, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

/** @typedef {{ label: string, className: string, getValue: (point: Point) => number }} Series */

const HEIGHT_PIXELS = 150;
const MARGIN_PIXELS = { top: 8, right: 4, bottom: 20, left: 52 };

/** @type {Record<string, number>} */
const SECONDS_BY_PERIOD = { "2 min": 120, "10 min": 600, "1 hour": 3600 };

/**
 * Returns a round number that is at least `value`, and whose half is an integer.
 *
 * @param {number} value
 */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(1, value)));
  return Math.max(2, Math.ceil(value / magnitude / 2) * 2 * magnitude);
}

/**
 * @param {(value: number) => string} formatValue
 * @param {Series[]} seriesList
 */
function createChart(formatValue, seriesList) {
  const svg = createSvg("svg", {
    height: HEIGHT_PIXELS,
    role: "img",
    "aria-label": seriesList.map((series) => series.label).join(", "),
  });
  const element = createDiv(
    "chart",
    createDiv("legend", ...seriesList.flatMap((series) => [createSpan(`swatch ${series.className}`), series.label])),
    svg,
  );
  svg.onmouseleave = hideTooltip;

  /**
   * @param {Point[]} points
   * @param {number} periodMillis
   */
  function showPoints(points, periodMillis) {
    const { top, left } = MARGIN_PIXELS;
    const right = element.clientWidth - MARGIN_PIXELS.right;
    const bottom = HEIGHT_PIXELS - MARGIN_PIXELS.bottom;
    const startMillis = (points.at(-1)?.endMillis ?? Date.now()) - periodMillis;
    const maxValue = roundUpAxis(Math.max(0, ...seriesList.flatMap((series) => points.map(series.getValue))));
    const xs = points.map((point) => left + ((point.endMillis - startMillis) / periodMillis) * (right - left));
    /** @type {(value: number) => number} */
    const getY = (value) => bottom - (value / maxValue) * (bottom - top);

    const axes = ["start", "middle", "end"].flatMap((anchor, index) => {
      const fraction = index / 2;
      const y = getY(maxValue * fraction);
      return [
        createSvg("line", { x1: left, x2: right, y1: y, y2: y }),
        createSvg("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatValue(maxValue * fraction)),
        createSvg(
          "text",
          { x: left + fraction * (right - left), y: HEIGHT_PIXELS - 3, "text-anchor": anchor },
          formatTime(startMillis + fraction * periodMillis),
        ),
      ];
    });
    const plots = seriesList.map((series) => {
      const line = points.map((point, index) => `${xs[index]},${getY(series.getValue(point))}`).join(" ");
      return (
        points.length > 0 &&
        createSvg(
          "g",
          { class: series.className },
          createSvg("polygon", { points: `${xs[0]},${bottom} ${line} ${xs.at(-1)},${bottom}` }),
          createSvg("polyline", { points: line }),
        )
      );
    });
    updateChildren(svg, ...axes, ...plots);
    svg.onmousemove = (event) => {
      const pointerX = event.clientX - svg.getBoundingClientRect().left;
      const point = points.at(xs.findIndex((x) => x >= pointerX));
      if (point) {
        showTooltip(
          event,
          formatTime(point.endMillis),
          seriesList.map((series) => `${series.label}: ${formatValue(series.getValue(point))}`),
        );
      }
    };
  }

  return { element, showPoints };
}

/** @param {string | null} team null for the sum of all teams */
export function createHistoryCard(team) {
  let periodSeconds = Object.values(SECONDS_BY_PERIOD)[0];
  const charts = [
    createChart(formatCount, [
      { label: "Queued", className: "warning", getValue: ({ activity }) => activity.queuedCount },
      { label: "Running", className: "info", getValue: ({ activity }) => activity.runningCount },
    ]),
    createChart(formatDuration, [
      { label: "Longest wait", className: "warning", getValue: ({ activity }) => activity.longestWaitMillis },
      {
        label: "Mean wait at admission",
        className: "info",
        getValue: ({ activity }) => activity.waitMillis / Math.max(1, activity.admittedCount),
      },
    ]),
    createChart(formatCount, [
      {
        label: "Finished per minute",
        className: "good",
        getValue: (point) => (point.activity.finishedCount * 60_000) / Math.max(1, point.endMillis - point.startMillis),
      },
    ]),
  ];
  const selector = createSelector(Object.keys(SECONDS_BY_PERIOD), (period) => {
    periodSeconds = SECONDS_BY_PERIOD[period];
    requestRefresh();
  });
  return {
    element: createCard("Queue and waits", [selector], createDiv("charts", ...charts.map((chart) => chart.element))),
    async refresh() {
      const seconds = periodSeconds;
      const points = await fetchHistory(team, seconds);
      charts.forEach((chart) => chart.showPoints(points, seconds * 1000));
    },
  };
}
