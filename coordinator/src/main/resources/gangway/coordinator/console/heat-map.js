// A grid with one column for each worker, drawn on a canvas.

/** @import { Child, WorkerLoad } from "./types.js" */
import { hideTooltip, showTooltip } from "./components.js";
import { createDiv, createElement, createSpan, updateChildren } from "./dom.js";
import { compareNames, formatQuantity } from "./format.js";

/**
 * A column index refers to the array of workers.
 *
 * @typedef {object} HeatMapRow
 * @property {Child} label
 * @property {string} summary
 * @property {(columnIndex: number) => number} getFraction the cell's value from 0 to 1, or NaN if the worker has not replied
 * @property {(columnIndex: number) => string[]} describeCell the lines of the cell's tooltip
 */

/** Equals the height of a label in console.css. */
const ROW_PIXELS = 20;
const MIN_CELL_PIXELS = 4;
const AXIS_LABEL_PIXELS = 140;
const ZOOMED_WORKER_COUNT = 64;
const FULL_LEVEL = 7;

/**
 * Only 0 has the first level and only a full cell the last. The square root separates the small values.
 *
 * @type {(fraction: number) => number}
 */
const getColorLevel = (fraction) => (fraction >= 1 ? FULL_LEVEL : Math.ceil(Math.sqrt(fraction) * (FULL_LEVEL - 1)));

/** Where workers outnumber the cells that fit, a cell shows the greatest value of adjacent workers, and a click zooms. */
export class HeatMap {
  #labels = createDiv("heat-map-labels");
  #canvas = createElement("canvas", { role: "img", ariaLabel: "Threads by worker" });
  #summaries = createDiv("heat-map-labels number muted");
  #axis = createDiv("heat-map-axis muted");
  #footer = createDiv("heat-map-footer muted");
  element = createDiv("heat-map", this.#labels, this.#canvas, this.#summaries, this.#axis, this.#footer);

  /** @type {WorkerLoad[]} */
  #workers = [];
  /** @type {HeatMapRow[]} */
  #rows = [];
  /** @type {number[]} the column indexes in the order of the workers' names */
  #sortedColumns = [];
  /** @type {number[][]} the column indexes of each drawn cell of a row */
  #cells = [];
  /** @type {number | null} */
  #zoomStartIndex = null;
  #fullLabel;

  /** @param {string} fullLabel what a fraction of 1 means */
  constructor(fullLabel) {
    this.#fullLabel = fullLabel;
    this.#canvas.onmouseleave = hideTooltip;
    this.#canvas.onmousemove = (event) => {
      const cell = this.#findCell(event);
      if (cell) {
        const worker = this.#workers[cell.columnIndex];
        showTooltip(
          event,
          worker.hasReplied ? worker.name : `${worker.name} (no reply)`,
          cell.row.describeCell(cell.columnIndex),
        );
      }
    };
    this.#canvas.onclick = (event) => {
      const cell = this.#findCell(event);
      const lastStartIndex = this.#workers.length - ZOOMED_WORKER_COUNT;
      this.#zoomStartIndex =
        cell && this.#zoomStartIndex === null && lastStartIndex > 0
          ? Math.max(
              0,
              Math.min(this.#sortedColumns.indexOf(cell.columnIndex) - ZOOMED_WORKER_COUNT / 2, lastStartIndex),
            )
          : null;
      this.#render();
    };
  }

  /**
   * @param {WorkerLoad[]} workers
   * @param {HeatMapRow[]} rows
   */
  setRows(workers, rows) {
    this.#workers = workers;
    this.#rows = rows;
    this.#sortedColumns = [...workers.keys()].sort((first, second) =>
      compareNames(workers[first].name, workers[second].name),
    );
    updateChildren(this.#labels, ...rows.map((row) => createDiv("", row.label)));
    updateChildren(this.#summaries, ...rows.map((row) => createDiv("", row.summary)));
    this.#render();
  }

  /** @param {MouseEvent} event */
  #findCell(event) {
    const row = this.#rows[Math.floor(event.offsetY / ROW_PIXELS)];
    const cell = this.#cells[Math.floor((event.offsetX / this.#canvas.clientWidth) * this.#cells.length)];
    return row && cell ? { row, columnIndex: this.#selectColumn(row, cell) } : null;
  }

  /**
   * Returns the column that represents `cell`: a worker without a reply, or else the one with the greatest value.
   *
   * @param {HeatMapRow} row
   * @param {number[]} cell
   */
  #selectColumn(row, cell) {
    return (
      cell.find((index) => Number.isNaN(row.getFraction(index))) ??
      cell.reduce((best, index) => (row.getFraction(index) > row.getFraction(best) ? index : best))
    );
  }

  #render() {
    const width = Math.max(1, this.#canvas.clientWidth);
    const start = this.#zoomStartIndex;
    const columns = this.#sortedColumns.slice(start ?? 0, start === null ? undefined : start + ZOOMED_WORKER_COUNT);
    const workersPerCell = Math.max(1, Math.ceil((columns.length * MIN_CELL_PIXELS) / width));
    this.#cells = splitIntoGroups(columns, workersPerCell);
    this.#drawCells(width);

    const groups = splitIntoGroups(columns, Math.max(1, Math.ceil((columns.length * AXIS_LABEL_PIXELS) / width)));
    this.#axis.style.gridTemplateColumns = groups.map((group) => `minmax(0, ${group.length}fr)`).join(" ");
    updateChildren(
      this.#axis,
      ...groups.map((group) => createSpan("", group.length * 2 > groups[0].length && this.#workers[group[0]].name)),
    );

    const notes = [formatQuantity(this.#workers.length, "worker")];
    if (workersPerCell > 1) {
      notes.push(`each cell is the busiest of ${workersPerCell}`);
    }
    if (this.#workers.length > ZOOMED_WORKER_COUNT) {
      notes.push(start === null ? "click to zoom in" : "click to zoom out");
    }
    const swatches = Array.from({ length: FULL_LEVEL + 1 }, (_, level) => createSpan(`swatch heat-${level}`));
    updateChildren(
      this.#footer,
      createSpan("", notes.join(" · ")),
      createSpan(
        "legend",
        "0",
        createSpan("color-scale", ...swatches),
        this.#fullLabel,
        createSpan("swatch heat-unknown"),
        "dead or no reply",
      ),
    );
  }

  /** @param {number} width */
  #drawCells(width) {
    const height = this.#rows.length * ROW_PIXELS;
    this.#canvas.style.height = `${height}px`;
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = height * devicePixelRatio;
    const context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    context.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(document.body);
    const colors = Array.from({ length: FULL_LEVEL + 1 }, (_, level) => style.getPropertyValue(`--heat-${level}`));
    const unknownColor = style.getPropertyValue("--heat-unknown");
    const cellWidth = width / this.#cells.length;
    const gap = cellWidth >= 10 ? 2 : 0;
    this.#rows.forEach((row, rowIndex) => {
      this.#cells.forEach((cell, cellIndex) => {
        const fraction = row.getFraction(this.#selectColumn(row, cell));
        context.fillStyle = Number.isNaN(fraction) ? unknownColor : colors[getColorLevel(fraction)];
        const left = Math.round(cellIndex * cellWidth);
        context.fillRect(
          left,
          rowIndex * ROW_PIXELS + 1,
          Math.round((cellIndex + 1) * cellWidth) - left - gap,
          ROW_PIXELS - 2,
        );
      });
    });
  }
}

/** @type {(indexes: number[], size: number) => number[][]} */
const splitIntoGroups = (indexes, size) =>
  Array.from({ length: Math.ceil(indexes.length / size) }, (_, index) =>
    indexes.slice(index * size, (index + 1) * size),
  );
