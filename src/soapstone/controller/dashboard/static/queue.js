// The first page: totals, the queue, the nodes and the jobs that have ended.

import { createCard, createElement, createLabel, createNote, createTable, createTiles } from "./elements.js";
import { formatCompact, formatInteger, formatLoss, formatSeconds } from "./formats.js";
import { createNodeMap, createNodeTable, needsAttention } from "./nodes.js";

const CURRENT_STATES = ["running", "starting", "paused", "queued"];
const ENDED_JOB_LIMIT = 100;

const COLUMNS = {
  Job: (job) => createElement("a", { class: "name", href: `#/jobs/${job.job_id}`, title: job.name }, job.name || job.job_id),
  User: (job) => job.user,
  State: (job) => createLabel(job.state),
  Step: (job) => [
    createElement("progress", { max: job.last_step, value: job.step }),
    `${formatInteger(job.step)} of ${formatInteger(job.last_step)}`,
  ],
  Loss: (job) => formatLoss(job.loss),
  "Tokens/s": (job) => formatCompact(job.state === "running" ? job.tokens_per_second : null),
  Nodes: (job) => formatInteger(job.nodes.length || null),
  Submitted: (job) => `${formatSeconds(Math.max(1, Math.round(Date.now() / 1000 - job.submitted_at)))} ago`,
  Reason: (job) => createElement("span", { class: "reason" }, job.reason, describeStart(job)),
};

function describeStart(job) {
  if (!job.estimated_start_at) return null;
  return ` (starts in about ${formatSeconds(Math.max(1, job.estimated_start_at - Date.now() / 1000))})`;
}

function createTotals(summary, queue, nodes) {
  const countJobs = (state) => summary.job_counts[state] ?? 0;
  const running = queue.filter((job) => job.state === "running");
  const connectedCount = nodes.filter((node) => node.is_connected).length;
  return createTiles([
    ["Running jobs", running.length, `${countJobs("queued")} queued, ${countJobs("paused")} paused`],
    ["Tokens per second", formatCompact(running.reduce((sum, job) => sum + job.tokens_per_second, 0)), "all running jobs"],
    ["Busy nodes", formatInteger(nodes.filter((node) => node.job_id).length), `of ${formatInteger(connectedCount)} connected`],
    ["Nodes with problems", nodes.filter(needsAttention).length, "faulty, disconnected or slow"],
    ["Under-replicated jobs", summary.underreplicated_count, "fewer than two copies"],
  ]);
}

/** `ended` are in order of submission. If `hasOlderJobs`, a link leads to the jobs before them. */
function createEndedCard(ended, hasOlderJobs) {
  const link = hasOlderJobs ? createElement("a", { href: `#/before/${ended[0].job_id}` }, "Older jobs") : null;
  return createCard("Ended jobs", createTable("ended", COLUMNS, [...ended].reverse()), link);
}

async function fetchEndedCard(fetchJson, query = "") {
  const jobs = await fetchJson(`jobs?only_ended=true&limit=${ENDED_JOB_LIMIT + 1}${query}`);
  return jobs.length ? createEndedCard(jobs.slice(-ENDED_JOB_LIMIT), jobs.length > ENDED_JOB_LIMIT) : null;
}

export async function buildEndedView(fetchJson, beforeId) {
  return { elements: [(await fetchEndedCard(fetchJson, `&before=${beforeId}`)) ?? createNote("There are no older jobs.")] };
}

export async function buildQueueView(fetchJson) {
  const [endedCard, summary, queue, nodes] =
    await Promise.all([fetchEndedCard(fetchJson), ...["summary", "queue", "nodes"].map(fetchJson)]);
  const current = CURRENT_STATES.flatMap((state) => queue.filter((job) => job.state === state));
  return {
    elements: [
      createTotals(summary, queue, nodes),
      createCard("Queue", current.length ? createTable("queue", COLUMNS, current) : createNote("No job is running or waiting.")),
      createNodeMap(nodes),
      createNodeTable("Problems", nodes.filter(needsAttention)),
      endedCard,
    ],
  };
}
