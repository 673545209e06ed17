// The event log: its own view, and the cards of other views.

import { createCard, createElement, createLabel, createLink, createNodeLink, createNote, createTable } from "./elements.js";
import { formatInteger, formatJobName, formatTime, formatTimeSince } from "./formats.js";

const VIEW_EVENT_LIMIT = 500;
const FILTER_NAMES = ["job_id", "node", "only_problems"];

const COLUMNS = {
  Time: (event) => [
    createElement("time", { class: "name" }, formatTime(event.time)),
    createElement("small", { class: "muted" }, `${formatTimeSince(event.time)} ago`),
  ],
  Event: (event) => createLabel(event.severity, event.kind.replaceAll("_", " ")),
  Node: (event) => event.nodes.map(createNodeLink),
  Job: ({ job_id, job_name }) => job_id && [
    createElement("a", { class: "name", href: `#/jobs/${job_id}` }, formatJobName({ job_id, name: job_name })),
    createElement("small", { class: "muted" }, job_id),
  ],
  Step: (event) => (event.step === null ? null : formatInteger(event.step)),
  Message: (event) => createElement("span", { class: "reason" }, event.message),
};

/** Returns the last `limit` events that match `filters`, newest first. */
export async function fetchEvents(fetchJson, filters, limit) {
  return (await fetchJson(`events?${new URLSearchParams({ ...filters, limit })}`)).reverse();
}

function createEventTable(events, filters) {
  const { Job, ...otherColumns } = COLUMNS;
  return createTable("events", filters.job_id ? otherColumns : COLUMNS, events, (event) => event.number);
}

/** Shows `events`, which `filters` have selected, and links to all of their kind. */
export function createEventCard(title, events, filters) {
  if (!events.length) return null;
  return createCard(title, createEventTable(events, filters), createLink("More events", "events", filters));
}

export async function buildEventsView(fetchJson, parameters) {
  const filters = Object.fromEntries([...parameters].filter(([name]) => FILTER_NAMES.includes(name)));
  const cursor = parameters.has("before") ? { before: parameters.get("before") } : {};
  const fetched = await fetchEvents(fetchJson, { ...filters, ...cursor }, VIEW_EVENT_LIMIT + 1);
  const events = fetched.slice(0, VIEW_EVENT_LIMIT);
  const { only_problems, ...subject } = filters;
  const hasOnlyProblems = ["true", "1"].includes(only_problems?.toLowerCase()); // As the API reads it.
  const title = [hasOnlyProblems ? "Warnings and errors" : "Events",
    filters.job_id && `of job ${filters.job_id}`, filters.node && `of node ${filters.node}`].filter(Boolean).join(" ");
  return {
    elements: [createCard(title,
      hasOnlyProblems ? createLink("Show all events", "events", subject)
        : createLink("Show only warnings and errors", "events", { ...subject, only_problems: true }),
      events.length ? createEventTable(events, filters) : createNote("There are no such events."),
      fetched.length > events.length ? createLink("Older events", "events", { ...filters, before: events.at(-1).number }) : null)],
  };
}
