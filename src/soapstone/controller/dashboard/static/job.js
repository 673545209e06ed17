// One job: its figures, curves, plan and nodes.

import { computeChartWidth, createChart } from "./chart.js";
import { createCard, createElement, createLabel, createNote, createTiles } from "./elements.js";
import { createEventCard, fetchEvents } from "./events.js";
import { formatBytes, formatCompact, formatInteger, formatJobName, formatLoss, formatNodeCount, formatRatio, formatSeconds, formatTime, formatTimeUntil } from "./formats.js";
import { createNodeTable } from "./nodes.js";
import { createProblemCard } from "./problems.js";

const LISTED_EVENT_LIMIT = 10;
const MARKED_EVENT_LIMIT = 1000;
const MARKS = [
  { kind: "fault", label: "fault", eventKinds: ["node_lost", "node_missing", "fault"] },
  { kind: "spike", label: "loss spike", eventKinds: ["loss_spike"] },
];

let cachedPlan = null;

/** Returns the job's plan picture and prediction, which are fetched only when the plan changes. */
async function loadPlan(fetchJson, job) {
  if (job.plan_id === null) return null;
  if (cachedPlan?.planId === job.plan_id) return cachedPlan;
  const picture = await fetchJson(`jobs/${job.job_id}/picture`);
  if (picture === null) return null;
  const src = `data:image/svg+xml,${encodeURIComponent(picture.svg)}`;
  cachedPlan = { planId: job.plan_id, src, predicted: picture.predicted };
  return cachedPlan;
}

function createPlanCard(plan) {
  if (plan === null) return createCard("Plan", createNote("The job has no plan yet."));
  return createCard("Plan", createElement("img", { src: plan.src, alt: "The layers, nodes, splits and task order of each stage" }));
}

async function fetchWaitCard(fetchJson, job) {
  if (job.state !== "queued") return null;
  const startAt = (await fetchJson("queue")).find((entry) => entry.job_id === job.job_id)?.estimated_start_at;
  return createCard("Waiting",
    createElement("p", {}, startAt ? `Starts in about ${formatTimeUntil(startAt)}` : "No estimated start yet"),
    createNote([job.reason, `priority ${job.priority}`].filter(Boolean).join(" · ")));
}

function createSlowdownCard({ profile }) {
  if (!profile?.slowdown) return null;
  return createCard("Slower than predicted", createElement("p", {}, `In step ${formatInteger(profile.step)}, ${profile.slowdown}.`));
}

function describeGradient({ loss, gradient_norm }) {
  return loss === null ? "the step was skipped" : `gradient norm ${formatCompact(gradient_norm)}`;
}

function createFigures(job, predicted) {
  const seconds = job.latest?.step_seconds;
  const isRunning = job.state === "running" && job.recomputation_state === null;
  const remainingSeconds = job.remaining_seconds;
  const remaining = Number.isFinite(remainingSeconds) ? `, ${formatSeconds(remainingSeconds)} left` : "";
  const peak = job.profile ? `, at ${Math.round(100 * job.profile.peak_fraction)}% of their peak` : "";
  return createTiles([
    ["Step", formatInteger(job.step), `of ${formatInteger(job.last_step)}${remaining}`],
    ["Loss", formatLoss(job.loss), job.latest && describeGradient(job.latest.metrics)],
    ["Tokens per second", formatCompact(isRunning ? job.tokens_per_second : null),
      isRunning ? job.latest && `on ${formatNodeCount(job.latest.node_count)}${peak}` : "not training"],
    ["Last step", formatSeconds(seconds),
      predicted && `${formatRatio(seconds / predicted.step_seconds)} the predicted ${formatSeconds(predicted.step_seconds)}`],
    ["Peak memory", formatBytes(job.peak_memory_bytes || null), predicted && `predicted ${formatBytes(predicted.peak_memory_bytes)}`],
    ["Copies", formatInteger(job.copy_count),
      `${job.are_copies_counted || job.copy_count !== null ? "" : "not counted yet; "}restarts after faults: ${job.recovery_count}`],
  ]);
}

function createCharts({ points, is_complete }, predicted, problems) {
  if (!points.length) return [createCard("Loss", createNote("No step is committed yet."))];
  const marks = MARKS.map((mark) => ({ ...mark, events: problems.filter((event) => mark.eventKinds.includes(event.kind)) }));
  const stepCount = points[0].step_count;
  const loss = createChart(is_complete ? "Loss" : "Loss (loading the history)", points, [
    {
      kind: "measured",
      label: stepCount > 1 ? `training: mean and range of ${formatInteger(stepCount)} steps` : "training",
      getValue: (point) => point.loss,
      band: [(point) => point.min_loss, (point) => point.max_loss],
    },
    { kind: "validation", label: "validation", getValue: (point) => point.validation_loss, isSparse: true },
  ], { format: formatLoss, width: computeChartWidth(1), marks, marksSkippedSteps: true });
  const getRate = (point) => point.target_tokens / point.step_count / point.step_seconds;
  const throughput = createChart("Tokens per second", points, [
    { kind: "throughput", label: "measured", getValue: getRate },
  ], { format: formatCompact, width: computeChartWidth(2), marks, includesZero: true });
  const stepTime = createChart("Seconds per step", points, [
    { kind: "measured", label: "measured", getValue: (point) => point.step_seconds },
    { kind: "predicted", label: "predicted for the current plan", getValue: () => predicted?.step_seconds },
  ], { format: formatSeconds, width: computeChartWidth(2), marks, includesZero: true });
  return [loss, createElement("div", { class: "charts" }, throughput, stepTime)];
}

export async function buildJobView(fetchJson, jobId) {
  const filters = { job_id: jobId };
  const [job, curves, nodes, events, problems] = await Promise.all([
    ...[`jobs/${jobId}`, `jobs/${jobId}/curves`, "nodes"].map(fetchJson),
    fetchEvents(fetchJson, filters, LISTED_EVENT_LIMIT),
    fetchEvents(fetchJson, { ...filters, only_problems: true }, MARKED_EVENT_LIMIT)]);
  const [plan, waitCard] = await Promise.all([loadPlan(fetchJson, job), fetchWaitCard(fetchJson, job)]);
  const details = [job.job_id, job.user, job.ended_at && `ended ${formatTime(job.ended_at)}`, !waitCard && job.reason].filter(Boolean);
  return {
    isPartial: !curves.is_complete,
    elements: [
      createElement("div", {}, createElement("h1", {}, formatJobName(job)),
        createElement("p", { class: "muted" }, createLabel(job.state), ` · ${details.join(" · ")}`)),
      createProblemCard(job),
      waitCard,
      createSlowdownCard(job),
      createFigures(job, plan?.predicted),
      ...createCharts(curves, plan?.predicted, problems),
      createEventCard("Latest events", events, filters),
      createPlanCard(plan),
      createNodeTable("Workers", nodes.filter((node) => node.job_id === jobId)),
    ],
  };
}
