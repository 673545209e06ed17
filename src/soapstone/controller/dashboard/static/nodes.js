// The health of the nodes.

import { createCard, createElement, createLabel, createNodeLink, createNote, createTable } from "./elements.js";
import { formatBytes, formatRatio } from "./formats.js";

const STRAGGLER_RATIO = 1.25;
const MAX_LARGE_CELL_COUNT = 64;
const RESOURCE_NAMES = { cpu: "CPU", link: "link", disk: "disk" };
const STATES = ["quarantined", "faulty", "disconnected", "straggler", "slow", "draining", "busy", "idle"];

const COLUMNS = {
  Node: ({ node }) => createNodeLink(node.name),
  State: (status) => createLabel(getNodeState(status)),
  Rack: ({ node }) => node.rack,
  Job: ({ job_id }) => job_id && createElement("a", { href: `#/jobs/${job_id}` }, job_id),
  "Compute time": (status) => formatRatio(status.relative_compute_time),
  Speed: ({ speed }) => speed && formatRatio(speed.cpu),
  Cores: ({ node }) => node.cores,
  Memory: (status) => status.is_connected
    ? `${formatBytes(status.memory_bytes)} of ${formatBytes(status.node.memory_bytes)}` : null,
  "Free disk": (status) => (status.is_connected ? formatBytes(status.free_disk_bytes) : null),
  Problem: (status) => describeProblem(status) && createElement("span", { class: "reason" }, describeProblem(status)),
};

/** Describes each resource whose measured `speed` makes the node slow. */
function listSlowResources({ speed, job_id }) {
  const time = job_id === null ? " when it last computed" : "";
  return Object.entries(RESOURCE_NAMES).filter(([field]) => speed && speed[field] * STRAGGLER_RATIO <= 1)
    .map(([field, name]) => `${name} at ${formatRatio(speed[field])} of its speed${time}`);
}

function describeProblem(status) {
  const isDrainHidden = status.is_draining && getNodeState(status) !== "draining";
  const absence = !status.is_connected && "not connected: down, cut off or of another version";
  return [absence, status.problem, ...listSlowResources(status), isDrainHidden && "drained"].filter(Boolean).join("; ") || null;
}

export function getNodeState(status) {
  if (!status.is_connected) return "disconnected";
  if (status.quarantine) return "quarantined";
  if (status.problem !== null) return "faulty";
  if (status.relative_compute_time >= STRAGGLER_RATIO) return "straggler";
  if (listSlowResources(status).length) return "slow";
  if (status.is_draining) return "draining";
  return status.job_id === null ? "idle" : "busy";
}

export function needsAttention(status) {
  return STATES.indexOf(getNodeState(status)) < STATES.indexOf("draining");
}

/** One cell per node, grouped by rack. */
export function createNodeMap(nodes) {
  const racks = [...Map.groupBy(nodes, ({ node }) => node.rack ?? "")].map(([rack, members]) => {
    const cells = members.map((status) => {
      const state = getNodeState(status);
      return createElement("span", { class: `cell ${state}`, title: `${status.node.name}: ${state}` });
    });
    return createElement("div", { class: "muted" }, rack, createElement("div", { class: "cells" }, cells));
  });
  const groups = Map.groupBy(nodes, getNodeState);
  const legend = STATES.filter((state) => groups.has(state))
    .map((state) => createLabel(state, `${groups.get(state).length} ${state}`));
  return createCard("Nodes",
    createElement("div", { class: nodes.length > MAX_LARGE_CELL_COUNT ? "racks" : "racks large" }, racks),
    nodes.length ? createElement("div", { class: "legend" }, legend) : createNote("No node has joined."));
}

/** Lists nodes with problems first, and then the slowest. */
export function createNodeTable(title, nodes) {
  if (!nodes.length) return null;
  const getRank = (status) => STATES.indexOf(getNodeState(status));
  const sorted = nodes.toSorted((first, second) =>
    getRank(first) - getRank(second) || second.relative_compute_time - first.relative_compute_time);
  return createCard(title, createTable(`nodes-${title.split(" ")[0].toLowerCase()}`, COLUMNS, sorted, ({ node }) => node.name),
    createElement("div", { class: "legend" },
      `Compute time is relative to the median of the job's nodes. A straggler takes ${STRAGGLER_RATIO}× or more. ` +
      `A slow node has a part at ${formatRatio(1 / STRAGGLER_RATIO)} of its own usual speed or less.`));
}

export async function buildNodesView(fetchJson) {
  const nodes = await fetchJson("nodes");
  return { elements: [createNodeMap(nodes), createNodeTable("All nodes", nodes)] };
}
