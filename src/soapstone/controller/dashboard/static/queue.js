// The first page: totals, problems, the queue, the nodes and the ended jobs. Also the job search.

import { createCard, createElement, createLabel, createLink, createNote, createTable, createTiles } from "./elements.js";
import { createEventCard, fetchEvents } from "./events.js";
import { formatCompact, formatInteger, formatJobName, formatLoss, formatTime, formatTimeSince, formatTimeUntil } from "./formats.js";
import { createNodeMap, createNodeTable, needsAttention } from "./nodes.js";
import { createProblemLines, listProblems } from "./problems.js";

const CURRENT_STATES = ["running", "starting", "paused", "queued"];
const ENDED_JOB_LIMIT = 100;
const SEARCHED_JOB_LIMIT = 1000;
const RECENT_PROBLEM_LIMIT = 5;
const PROBLEM_FILTERS = { only_problems: true };

const COLUMNS = {
  Job: (job) => [
    createElement("a", { class: "name", href: `#/jobs/${job.job_id}` }, formatJobName(job)),
    createElement("small", { class: "muted" }, job.job_id),
  ],
  User: (job) => job.user,
  State: (job) => createLabel(job.state),
  Step: (job) => [
    createElement("progress", { max: job.last_step, value: job.step }),
    `${formatInteger(job.step)} of ${formatInteger(job.last_step)}`,
  ],
  Loss: (job) => formatLoss(job.loss),
  "Tokens/s": (job) => formatCompact(job.state === "running" ? job.tokens_per_second : null),
  Nodes: (job) => formatInteger(job.nodes.length || null),
  Submitted: (job) => `${formatTimeSince(job.submitted_at)} ago`,
  Reason: (job) => describeReason(job) && createElement("span", { class: "reason" }, describeReason(job)),
};
const ENDED_COLUMNS = {
  ...Object.fromEntries(["Job", "User", "State", "Step", "Loss", "Submitted"].map((title) => [title, COLUMNS[title]])),
  Ended: (job) => job.ended_at && [
    createElement("time", { class: "name" }, formatTime(job.ended_at)),
    createElement("small", { class: "muted" }, `${formatTimeSince(job.ended_at)} ago`),
  ],
  Reason: COLUMNS.Reason,
};
const PROBLEM_COLUMNS = { Job: COLUMNS.Job, User: COLUMNS.User, State: COLUMNS.State, Problem: createProblemLines };

function describeReason(job) {
  const start = job.estimated_start_at && `(starts in about ${formatTimeUntil(job.estimated_start_at)})`;
  return [job.reason, start].filter(Boolean).join(" ") || null;
}

/** A job that is in `jobs` several times gets one row, from its first entry. */
function createJobTable(key, jobs, columns = COLUMNS) {
  const getJobId = (job) => job.job_id;
  return createTable(key, columns, [...Map.groupBy(jobs, getJobId).values()].map(([job]) => job), getJobId);
}

function isUnderreplicated(job) {
  return [0, 1].includes(job.copy_count) || Object.keys(job.kept_copy_counts).length > 0;
}

/** Lists the jobs without a reachable copy first, and then those with other errors. */
function createRiskCard(summary, queue) {
  const jobs = [...summary.jobs_at_risk, ...queue];
  const getRank = (job) => (job.copy_count === 0) + (listProblems(job)[0].severity === "error");
  const atRisk = jobs.filter((job) => listProblems(job).length).sort((first, second) => getRank(second) - getRank(first));
  const listedIds = new Set(jobs.filter(isUnderreplicated).map((job) => job.job_id));
  const omittedCount = summary.underreplicated_count - listedIds.size;
  const note = omittedCount > 0 ? createNote(`${formatInteger(omittedCount)} more jobs have fewer than two copies.`) : null;
  return atRisk.length ? createCard("Jobs at risk", createJobTable("at-risk", atRisk, PROBLEM_COLUMNS), note) : null;
}

function createTotals(summary, queue, nodes) {
  const countJobs = (state) => summary.job_counts[state] ?? 0;
  const running = queue.filter((job) => job.state === "running");
  const connectedCount = nodes.filter((node) => node.is_connected).length;
  return createTiles([
    ["Running jobs", running.length, `${countJobs("queued")} queued, ${countJobs("paused")} paused`],
    ["Tokens per second", formatCompact(running.reduce((sum, job) => sum + job.tokens_per_second, 0)), "all running jobs"],
    ["Busy nodes", formatInteger(nodes.filter((node) => node.job_id).length), `of ${formatInteger(connectedCount)} connected`],
    ["Nodes with problems", nodes.filter(needsAttention).length, "faulty, quarantined, disconnected or slow"],
    ["Failed in 24 hours", formatInteger(summary.recent_failure_count),
      createLink(`${formatInteger(countJobs("failed"))} failed in all`, "ended", { state: "failed" }),
      summary.recent_failure_count > 0],
    ["Jobs without a copy", formatInteger(summary.lost_count),
      `${formatInteger(summary.underreplicated_count)} with fewer than two` +
        (summary.uncounted_count ? `, ${formatInteger(summary.uncounted_count)} not counted yet` : ""),
      summary.lost_count > 0],
  ]);
}

/** Returns the `limit` jobs that ended last, the latest first. `filters` may have a `state` and `ended_before`. */
async function fetchEndedJobs(fetchJson, filters, limit) {
  return (await fetchJson(`jobs?${new URLSearchParams({ ...filters, only_ended: true, order: "end", limit })}`)).reverse();
}

async function fetchEndedCard(fetchJson, filters = {}) {
  const fetched = await fetchEndedJobs(fetchJson, filters, ENDED_JOB_LIMIT + 1);
  if (!fetched.length) return null;
  const jobs = fetched.slice(0, ENDED_JOB_LIMIT);
  const olderFilters = { ...filters, ended_before: jobs.at(-1).ended_at ?? jobs.at(-1).submitted_at };
  return createCard(filters.state === "failed" ? "Failed jobs" : "Ended jobs", createJobTable("ended", jobs, ENDED_COLUMNS),
    fetched.length > jobs.length ? createLink("Older jobs", "ended", olderFilters) : null);
}

export async function buildEndedView(fetchJson, parameters) {
  return { elements: [(await fetchEndedCard(fetchJson, Object.fromEntries(parameters))) ?? createNote("There are no such jobs.")] };
}

/** Returns the job with the id `jobId` in a list, which is empty if there is none. */
async function fetchJobsById(fetchJson, jobId) {
  try {
    return /^[\w-]{1,64}$/.test(jobId) ? [await fetchJson(`jobs/${jobId}`)] : [];
  } catch (error) {
    if (error.status === 404) return [];
    throw error;
  }
}

export async function buildSearchView(fetchJson, query) {
  const [queue, ended, exactMatches] = await Promise.all([
    fetchJson("queue"), fetchEndedJobs(fetchJson, {}, SEARCHED_JOB_LIMIT), fetchJobsById(fetchJson, query)]);
  const matches = [...queue, ...exactMatches, ...ended].filter((job) =>
    [job.job_id, job.name, job.user].some((text) => text.toLowerCase().includes(query.toLowerCase())));
  return {
    elements: [createCard(`Jobs that match “${query}”`,
      matches.length ? createJobTable("matches", matches) : createNote("No job matches."),
      ended.length < SEARCHED_JOB_LIMIT ? null
        : createNote(`Only a complete id finds a job before the last ${formatInteger(SEARCHED_JOB_LIMIT)} ended ones.`))],
  };
}

export async function buildQueueView(fetchJson) {
  const [endedCard, problems, summary, queue, nodes] = await Promise.all([
    fetchEndedCard(fetchJson), fetchEvents(fetchJson, PROBLEM_FILTERS, RECENT_PROBLEM_LIMIT),
    ...["summary", "queue", "nodes"].map(fetchJson)]);
  const current = CURRENT_STATES.flatMap((state) => queue.filter((job) => job.state === state));
  return {
    elements: [
      createTotals(summary, queue, nodes),
      createRiskCard(summary, queue),
      createEventCard("Latest warnings and errors", problems, PROBLEM_FILTERS),
      createCard("Queue", current.length ? createJobTable("queue", current) : createNote("No job is running or waiting.")),
      createNodeMap(nodes),
      createNodeTable("Problems", nodes.filter(needsAttention)),
      endedCard,
    ],
  };
}
