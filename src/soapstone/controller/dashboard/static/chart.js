// Line charts over steps, as SVG.

import { createCard, createElement, createLabel, createNote, fillElement } from "./elements.js";
import { formatInteger, formatTime } from "./formats.js";

const TICK_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 6 });
const HEIGHT = 230;
const CARD = { minWidth: 440, gap: 16, inset: 19 }; // As `.charts` and `.card` in style.css.
const MARGIN = { left: 50, right: 32, top: 14, bottom: 24 };
const MARK_WIDTH = 10;
const MAX_TOOLTIP_EVENTS = 5;

function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Returns about `count` round values whose range includes `min` and `max`. */
function listTicks(min, max, count) {
  const roughInterval = (max - min || Math.abs(max) || 1) / count;
  const magnitude = 10 ** Math.floor(Math.log10(roughInterval));
  const interval = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughInterval);
  const first = Math.floor(min / interval);
  const length = Math.max(2, Math.ceil(max / interval) - first + 1);
  return Array.from({ length }, (_, index) => (first + index) * interval);
}

function createScale(min, max, start, end) {
  return (value) => (start + ((value - min) / (max - min || 1)) * (end - start)).toFixed(1);
}

function drawSeries(series, points, scaleX, scaleY) {
  const locate = (getValue) => points.filter((point) => Number.isFinite(getValue(point)))
    .map((point) => `${scaleX(point.step)} ${scaleY(getValue(point))}`);
  const positions = locate(series.getValue);
  const drawPath = (style, d) => createShape("path", { class: `${style} ${series.kind}`, d });
  if (series.isSparse || positions.length === 1) return [drawPath("dots", `M${positions.join("h0M")}h0`)];
  const line = drawPath("line", `M${positions.join("L")}`);
  if (!series.band) return [line];
  const outline = [...locate(series.band[0]), ...locate(series.band[1]).reverse()];
  return [drawPath("band", `M${outline.join("L")}z`), line];
}

function drawTooltips(allSeries, points, scaleX, width, format) {
  const columnWidth = Math.min(24, (width - MARGIN.left - MARGIN.right) / points.length);
  return points.map((point) => {
    const lines = allSeries.filter((series) => Number.isFinite(series.getValue(point)))
      .map((series) => `${series.label}: ${format(series.getValue(point))}`);
    const x = scaleX(point.step) - columnWidth / 2;
    return createShape("rect", { class: "column", x, width: columnWidth, height: HEIGHT - MARGIN.bottom },
      createShape("title", {}, [`step ${formatInteger(point.step)}`, ...lines].join("\n")));
  });
}

/** Draws a line with a flag at the step of each of `events`. Events that would overlap share one. */
function drawMarks({ kind, events }, scaleX) {
  return [...Map.groupBy(events, (event) => Math.floor(scaleX(event.step) / MARK_WIDTH)).values()].map((group) => {
    const lines = group.slice(0, MAX_TOOLTIP_EVENTS).map((event) =>
      `${formatTime(event.time)}, step ${formatInteger(event.step)}: ${[...event.nodes, event.message].join(": ")}`);
    if (group.length > lines.length) lines.push(`and ${formatInteger(group.length - lines.length)} more`);
    const x = scaleX(group[0].step);
    return createShape("g", { class: `mark ${kind}` },
      createShape("title", {}, lines.join("\n")),
      createShape("path", { class: "stem", d: `M${x} ${MARGIN.top}V${HEIGHT - MARGIN.bottom}` }),
      createShape("path", { class: "flag", d: `M${x} ${MARGIN.top}l${-MARK_WIDTH / 2} -11h${MARK_WIDTH}z` }));
  });
}

/** Returns the pixel width of a chart in a row of up to `maxColumnCount` cards, so that its labels are not scaled. */
export function computeChartWidth(maxColumnCount) {
  const main = document.querySelector("main");
  const rowWidth = main.clientWidth - 2 * parseFloat(getComputedStyle(main).paddingLeft) + CARD.gap;
  const columnCount = Math.max(1, Math.min(maxColumnCount, Math.floor(rowWidth / (CARD.minWidth + CARD.gap))));
  return rowWidth / columnCount - CARD.gap - 2 * CARD.inset;
}

/**
 * Each series has a `kind`, a `label`, `getValue`, and optionally `isSparse` or a `band` of two getters.
 * Each of `marks` has a `kind`, a `label` and `events`.
 */
export function createChart(title, points, series, { format, width, marks, includesZero = false, marksSkippedSteps = false }) {
  const listValues = (getValue) => points.map(getValue).filter(Number.isFinite);
  const present = series.filter((item) => listValues(item.getValue).length);
  const values = present.flatMap((item) => [item.getValue, ...(item.band ?? [])].flatMap(listValues));
  if (!values.length) return createCard(title, createNote("No step has a value yet."));
  const ticks = listTicks(includesZero ? 0 : Math.min(...values), Math.max(...values), 5);
  const [firstStep, lastStep] = [points[0].step - points[0].step_count, points.at(-1).step];
  const scaleX = createScale(firstStep, lastStep, MARGIN.left, width - MARGIN.right);
  const scaleY = createScale(ticks[0], ticks.at(-1), HEIGHT - MARGIN.bottom, MARGIN.top);
  const yAxis = ticks.flatMap((tick) => [
    createShape("path", { class: "grid", d: `M${MARGIN.left} ${scaleY(tick)}H${width - MARGIN.right}` }),
    createShape("text", { x: MARGIN.left - 8, y: scaleY(tick), "text-anchor": "end" }, TICK_FORMAT.format(tick)),
  ]);
  const xAxis = listTicks(firstStep, lastStep, width / 80)
    .filter((step) => Number.isInteger(step) && step >= firstStep && step <= lastStep)
    .map((step) => createShape("text", { x: scaleX(step), y: HEIGHT - 9, "text-anchor": "middle" }, formatInteger(step)));
  const skipped = marksSkippedSteps ? points.filter((point) => point.skipped_count) : [];
  const skipMarks = createShape("path",
    { class: "marks skipped", d: skipped.map((point) => `M${scaleX(point.step)} ${HEIGHT - MARGIN.bottom}v-8`).join("") });
  const isInRange = (event) => event.step >= firstStep && event.step <= lastStep;
  const shownMarks = marks.map((mark) => ({ ...mark, events: mark.events.filter(isInRange) })).filter((mark) => mark.events.length);
  const chart = createShape("svg", { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": title },
    yAxis, xAxis, skipMarks, present.flatMap((item) => drawSeries(item, points, scaleX, scaleY)),
    drawTooltips(present, points, scaleX, width, format), shownMarks.flatMap((mark) => drawMarks(mark, scaleX)));
  const legend = [...present, ...shownMarks].map((item) => createLabel(item.kind, item.label));
  const skippedCount = skipped.reduce((sum, point) => sum + point.skipped_count, 0);
  if (skippedCount) legend.push(createLabel("skipped", `skipped steps: ${formatInteger(skippedCount)}`));
  return createCard(title, chart, createElement("div", { class: "legend" }, legend));
}
