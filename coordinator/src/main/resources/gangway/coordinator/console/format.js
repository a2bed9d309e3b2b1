// Formats, sums and orders values for display.

const COUNT_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const FRACTION_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @type {(count: number) => string} */
export const formatCount = (count) => COUNT_FORMAT.format(count);

/** @type {(count: number, noun: string) => string} */
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

/**
 * @param {number} value
 * @param {Record<string, number>} sizesByUnit in ascending order
 */
function formatWithUnit(value, sizesByUnit) {
  const units = Object.entries(sizesByUnit);
  const [unit, size] = units.findLast(([, unitSize]) => value >= unitSize) ?? units[0];
  return `${(size === 1 ? COUNT_FORMAT : FRACTION_FORMAT).format(value / size)} ${unit}`;
}

/** @type {(millis: number) => string} */
export const formatDuration = (millis) =>
  formatWithUnit(Math.max(0, millis), { ms: 1, s: 1000, min: 60_000, h: 3_600_000 });

/** @type {(byteCount: number) => string} */
export const formatBytes = (byteCount) =>
  formatWithUnit(byteCount, { B: 1, KiB: 2 ** 10, MiB: 2 ** 20, GiB: 2 ** 30, TiB: 2 ** 40 });

/** @type {(epochMillis: number) => string} */
export const formatTime = (epochMillis) => new Date(epochMillis).toTimeString().slice(0, 8);

/** @type {<Row>(rows: Row[], getValue: (row: Row) => number) => number} */
export const sumBy = (rows, getValue) => rows.reduce((sum, row) => sum + getValue(row), 0);

/** Orders `worker-2` before `worker-10`. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
