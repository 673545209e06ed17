// Formats numbers. A missing value is shown as a dash.

const INTEGER = new Intl.NumberFormat("en");
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const TIME = new Intl.DateTimeFormat("sv", { dateStyle: "short", timeStyle: "medium" }); // As in ISO 8601.
const DURATION_UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1], ["ms", 0.001]];
const BYTE_UNITS = [["TiB", 2 ** 40], ["GiB", 2 ** 30], ["MiB", 2 ** 20]];

let clockOffsetSeconds = 0;

/** Takes the `Date` header of a response, since the browser's clock may differ from the controller's. */
export function setControllerTime(dateHeader) {
  clockOffsetSeconds = (Date.parse(dateHeader) - Date.now()) / 1000 || 0;
}

const getControllerTime = () => Date.now() / 1000 + clockOffsetSeconds;
const allowMissing = (format) => (value) => (Number.isFinite(value) ? format(value) : "–");

function formatQuantity(value, units) {
  const [name, size] = units.find(([, size]) => value >= size) ?? units.at(-1);
  return `${Number((value / size).toPrecision(3))} ${name}`;
}

/** From a minute on, uses two whole units, as in "1 min 52 s". */
function formatDuration(seconds) {
  const findUnitIndex = (value) => DURATION_UNITS.findIndex(([, size]) => value >= size);
  if (seconds < 59.95) return formatQuantity(seconds, DURATION_UNITS);
  const [, precision] = DURATION_UNITS[findUnitIndex(Math.round(seconds)) + 1];
  const rounded = Math.round(seconds / precision) * precision;
  const [[name, size], [minorName, minorSize]] = DURATION_UNITS.slice(findUnitIndex(rounded));
  const minorCount = Math.round((rounded % size) / minorSize);
  return `${Math.floor(rounded / size)} ${name}${minorCount ? ` ${minorCount} ${minorName}` : ""}`;
}

export const formatInteger = allowMissing(INTEGER.format);
export const formatCompact = allowMissing(COMPACT.format);
export const formatLoss = allowMissing((loss) => loss.toFixed(4));
export const formatRatio = allowMissing((ratio) => `${ratio.toFixed(2)}×`);
export const formatSeconds = allowMissing(formatDuration);
export const formatTime = allowMissing((unixTime) => TIME.format(1000 * unixTime));
export const formatTimeUntil = (unixTime) => formatSeconds(Math.max(1, unixTime - getControllerTime()));
export const formatTimeSince = (unixTime) => formatSeconds(Math.max(1, Math.round(getControllerTime() - unixTime)));
export const formatNodeCount = (count) => `${formatInteger(count)} ${count === 1 ? "node" : "nodes"}`;
export const formatJobName = (job) => (job.name.trim() ? job.name : job.job_id);
export const formatBytes = allowMissing((byteCount) => formatQuantity(byteCount, BYTE_UNITS));
