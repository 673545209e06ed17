// One job: its figures, curves, plan and nodes.

import { createChart } from "./chart.js";
import { createCard, createElement, createLabel, createNote, createTiles } from "./elements.js";
import { formatBytes, formatCompact, formatInteger, formatLoss, formatRatio, formatSeconds } from "./formats.js";
import { createNodeTable } from "./nodes.js";

let cachedPlan = null;

/** Returns the job's plan picture and prediction, which are fetched only when the plan changes. */
async function loadPlan(fetchJson, job) {
  if (job.plan_id === null) return null;
  if (cachedPlan?.planId === job.plan_id) return cachedPlan;
  const picture = await fetchJson(`jobs/${job.job_id}/picture`);
  if (picture === null) return null;
  const src = `data:image/svg+xml,${encodeURIComponent(picture.svg)}`;
  const image = createElement("img", { src, alt: "The stages, splits and task order of the plan" });
  cachedPlan = { planId: job.plan_id, image, predicted: picture.predicted };
  return cachedPlan;
}

function createFigures(job, predicted) {
  const seconds = job.latest?.step_seconds;
  const remainingSeconds = job.remaining_seconds;
  const remaining = Number.isFinite(remainingSeconds) ? `, ${formatSeconds(remainingSeconds)} left` : "";
  return createTiles([
    ["Step", formatInteger(job.step), `of ${formatInteger(job.last_step)}${remaining}`],
    ["Loss", formatLoss(job.loss), job.latest && `gradient norm ${formatCompact(job.latest.metrics.gradient_norm)}`],
    ["Tokens per second", formatCompact(job.tokens_per_second), job.latest && `on ${formatInteger(job.latest.node_count)} nodes`],
    ["Last step", formatSeconds(seconds),
      predicted && `${formatRatio(seconds / predicted.step_seconds)} the predicted ${formatSeconds(predicted.step_seconds)}`],
    ["Peak memory", formatBytes(job.peak_memory_bytes || null), predicted && `predicted ${formatBytes(predicted.peak_memory_bytes)}`],
    ["Copies", formatInteger(job.copy_count), `recoveries: ${job.recovery_count}`],
  ]);
}

function createCharts({ points, is_complete }, predicted) {
  if (!points.length) return [createCard("Loss", createNote("No step is committed yet."))];
  const stepCount = points[0].step_count;
  const loss = createChart(is_complete ? "Loss" : "Loss (loading the history)", points, [
    {
      kind: "measured",
      label: stepCount > 1 ? `training: mean and range of ${formatInteger(stepCount)} steps` : "training",
      getValue: (point) => point.loss,
      band: [(point) => point.min_loss, (point) => point.max_loss],
    },
    { kind: "validation", label: "validation", getValue: (point) => point.validation_loss, isSparse: true },
  ], { format: formatLoss, width: 1160 });
  const getRate = (point) => point.target_tokens / point.step_count / point.step_seconds;
  const throughput = createChart("Tokens per second", points, [
    { kind: "throughput", label: "measured", getValue: getRate },
  ], { format: formatCompact, includesZero: true });
  const stepTime = createChart("Seconds per step", points, [
    { kind: "measured", label: "measured", getValue: (point) => point.step_seconds },
    { kind: "predicted", label: "predicted for the current plan", getValue: () => predicted?.step_seconds },
  ], { format: formatSeconds, includesZero: true });
  return [loss, createElement("div", { class: "charts" }, throughput, stepTime)];
}

export async function buildJobView(fetchJson, jobId) {
  const [job, curves, nodes] = await Promise.all([`jobs/${jobId}`, `jobs/${jobId}/curves`, "nodes"].map(fetchJson));
  const plan = await loadPlan(fetchJson, job);
  const details = [job.job_id, job.user, job.reason, job.backup_error].filter(Boolean);
  return {
    isPartial: !curves.is_complete,
    elements: [
      createElement("div", {}, createElement("h1", {}, job.name),
        createElement("p", { class: "muted" }, createLabel(job.state), ` · ${details.join(" · ")}`)),
      createFigures(job, plan?.predicted),
      ...createCharts(curves, plan?.predicted),
      createCard("Plan", plan?.image ?? createNote("The job has no plan yet.")),
      createNodeTable("Workers", nodes.filter((node) => node.job_id === jobId)),
    ],
  };
}
