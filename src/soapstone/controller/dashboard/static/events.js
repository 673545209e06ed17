// The event log: a card for other views, and a view of its own.

import { createCard, createElement, createLabel, createNote, createTable } from "./elements.js";
import { formatInteger } from "./formats.js";

const RECENT_EVENT_LIMIT = 6;
const MAX_NAMED_NODES = 4;
const TIME = new Intl.DateTimeFormat("sv", { dateStyle: "short", timeStyle: "medium" }); // ISO 8601
const KINDS_BY_STYLE = {
  error: ["node_lost", "node_excluded", "node_quarantined", "fault", "backup_failed"],
  warning: ["job_paused", "loss_spike", "preemption", "resource_slow", "backup_missed", "events_dropped"],
  running: ["job_started", "job_resumed", "replan", "resource_recovered"],
};

const getStyle = (kind) => Object.keys(KINDS_BY_STYLE).find((style) => KINDS_BY_STYLE[style].includes(kind)) ?? "idle";

function createNodeLinks({ nodes }) {
  if (!nodes.length) return null;
  const links = nodes.slice(0, MAX_NAMED_NODES).flatMap((node, index) =>
    [index ? ", " : null, createElement("a", { href: `#/events?${new URLSearchParams({ node })}` }, node)]);
  const surplusCount = nodes.length - MAX_NAMED_NODES;
  return createElement("span", { class: "name" }, links, surplusCount > 0 ? ` and ${formatInteger(surplusCount)} more` : null);
}

const COLUMNS = {
  Time: (event) => TIME.format(event.unix_time * 1000),
  Event: (event) => createLabel(getStyle(event.kind), event.kind.replaceAll("_", " ")),
  Nodes: createNodeLinks,
  Job: (event) => event.job_id && createElement("a", { class: "name", href: `#/jobs/${event.job_id}` }, event.job_name || event.job_id),
  Step: (event) => (event.step === null ? null : formatInteger(event.step)),
  Details: (event) => createElement("span", { class: "reason" }, event.message),
};

/** Shows `events` newest first, or nothing if there are none. `href` leads to the older ones. */
export function createEventCard(title, events, href = null) {
  if (!events.length) return null;
  const table = createTable("events", COLUMNS, events.toReversed(), (event) => event.sequence);
  return createCard(title, table, href && createElement("a", { href }, "All events"));
}

/** Returns no events while the log is loading or cannot be written, so that the rest of the view is still shown. */
export async function fetchRecentEvents(fetchJson, filter = {}) {
  try {
    return await fetchJson(`events?${new URLSearchParams({ ...filter, limit: RECENT_EVENT_LIMIT })}`);
  } catch (error) {
    if (error.status === 503) return [];
    throw error;
  }
}

export async function buildEventsView(fetchJson, query) {
  const events = await fetchJson(`events?${query}`);
  const subject = query.get("node") ?? query.get("job_id");
  return { elements: [createEventCard(subject ? `Events of ${subject}` : "Events", events) ?? createNote("There are no events.")] };
}
