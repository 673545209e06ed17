// The problems of a job's stored steps, backups and results.

import { createCard, createElement, createLabel } from "./elements.js";
import { formatInteger } from "./formats.js";

const MAX_LISTED_STEPS = 5;

/** Names the newest of `steps`, which are ascending and may be only the last of `totalCount`. */
function formatSteps(steps, totalCount = steps.length) {
  const listed = steps.slice(-MAX_LISTED_STEPS);
  const omitted = totalCount > listed.length ? ` and ${formatInteger(totalCount - listed.length)} more` : "";
  return `${totalCount === 1 ? "step" : "steps"} ${listed.join(", ")}${omitted}`;
}

/** Returns the `severity` ("error" or "warning") and `text` of each problem of `job`, errors first. */
export function listProblems(job) {
  const [lostSteps, singleCopySteps] = [0, 1].map((copyCount) =>
    Object.keys(job.kept_copy_counts).filter((step) => job.kept_copy_counts[step] === copyCount));
  const quarantinedNodes = Object.keys(job.quarantines);
  const errors = [
    job.copy_count === 0 && `No reachable copy of step ${job.step}`,
    job.wrong_step !== null && `Step ${job.wrong_step} was computed incorrectly`,
    lostSteps.length && `No reachable copy of kept ${formatSteps(lostSteps)}`,
    job.backup_error && `Backup failing: ${job.backup_error}`,
  ];
  const warnings = [
    job.copy_count === 1 && `Only one copy of step ${job.step}`,
    singleCopySteps.length && `Only one copy of kept ${formatSteps(singleCopySteps)}`,
    job.missing_backup_count && `No backup of ${formatSteps(job.missing_backup_steps, job.missing_backup_count)}`,
    job.suspect_steps && `Steps ${job.suspect_steps.join(" to ")} are suspect and not yet verified`,
    quarantinedNodes.length && `Computed on nodes that are now quarantined: ${quarantinedNodes.join(", ")}`,
  ];
  return Object.entries({ error: errors, warning: warnings })
    .flatMap(([severity, texts]) => texts.filter(Boolean).map((text) => ({ severity, text })));
}

export function createProblemLines(job) {
  return listProblems(job).map(({ severity, text }) => createElement("p", { class: "problem" }, createLabel(severity, text)));
}

export function createProblemCard(job) {
  const lines = createProblemLines(job);
  return lines.length ? createCard("Problems", lines) : null;
}
