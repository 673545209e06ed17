// Signs in, selects the view from the URL's fragment, and refreshes it.

import { buildEventsView } from "./events.js";
import { formatSeconds, setControllerTime } from "./formats.js";
import { buildJobView } from "./job.js";
import { buildNodesView } from "./nodes.js";
import { patchChildren } from "./patch.js";
import { loadPosition, restoreScroll, savePosition } from "./positions.js";
import { buildEndedView, buildQueueView, buildSearchView } from "./queue.js";

const REFRESH_MILLISECONDS = 3000;
const PARTIAL_REFRESH_MILLISECONDS = 200;
const RESIZE_DELAY_MILLISECONDS = 200;
const REQUEST_TIMEOUT_MILLISECONDS = 10000;
const MAX_TOKEN_LENGTH = 8000;
const VIEW_BUILDERS = new Map([["nodes", buildNodesView], ["events", buildEventsView], ["ended", buildEndedView]]);

const [main, errorBanner, signInForm, signOutButton, tokenInput] =
  ["main", "#error", "#sign-in", "#sign-out", "#token"].map((selector) => document.querySelector(selector));
const [searchForm, queryInput] = ["#search", "#query"].map((selector) => document.querySelector(selector));
let refreshCount = 0;
let refreshTimer = null;
let shownAt = null; // The Unix time in milliseconds at which the shown values were fetched.

async function fetchJson(path) {
  const response = await fetch(`api/v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  setControllerTime(response.headers.get("Date"));
  if (response.ok) return response.json();
  // The HTTP server itself, or a proxy, refuses some requests without a JSON body.
  const { error } = await response.json().catch(() => ({ error: `${response.status} ${response.statusText}` }));
  throw Object.assign(new Error(error), { status: response.status });
}

function buildView() {
  const jobId = location.hash.match(/^#\/jobs\/([\w-]+)\/?$/)?.[1];
  if (jobId) return buildJobView(fetchJson, jobId);
  const { name, parameters } = parseFragment();
  if (name === "search" && parameters.get("query")) return buildSearchView(fetchJson, parameters.get("query"));
  return (VIEW_BUILDERS.get(name) ?? buildQueueView)(fetchJson, parameters);
}

function parseFragment() {
  const [, name, query] = location.hash.match(/^#\/(\w+)\/?(?:\?(.*))?$/) ?? [];
  return { name, parameters: new URLSearchParams(query) };
}

function openView() {
  loadPosition();
  queryInput.value = parseFragment().parameters.get("query") ?? "";
  main.replaceChildren();
  shownAt = null;
  refreshView();
}

function showError(message) {
  errorBanner.textContent = message;
  errorBanner.hidden = !message;
}

function showSignIn(message) {
  sessionStorage.removeItem("token");
  main.replaceChildren();
  showError(message);
  signInForm.hidden = false;
  signOutButton.hidden = true;
  searchForm.hidden = true;
}

function describeError(error) {
  if (error.status < 500) return error.message;
  const cause = error.status ? error.message : "the controller does not answer";
  const seconds = Math.max(1, Math.round((Date.now() - shownAt) / 1000));
  const age = shownAt === null || !main.hasChildNodes() ? "" : ` The values are ${formatSeconds(seconds)} old.`;
  return `Not up to date: ${cause}.${age} Retrying; if another controller is active, open its address.`;
}

/** Shows the current view. The result of an earlier call that is still running is discarded. */
async function refreshView() {
  const refreshIndex = ++refreshCount;
  clearTimeout(refreshTimer);
  if (!sessionStorage.getItem("token")) return showSignIn(signInForm.hidden ? "" : errorBanner.textContent);
  signInForm.hidden = true;
  signOutButton.hidden = false;
  searchForm.hidden = false;
  const view = await buildView().catch((error) => ({ error }));
  if (refreshIndex !== refreshCount) return;
  if (view.error?.status === 401) return showSignIn(view.error.message);
  showError(view.error ? describeError(view.error) : "");
  // A row that moved between the press and the release of a button would lose the click.
  const isPressed = main.querySelector("a:active, button:active") !== null;
  if (view.error?.status === 404) main.replaceChildren();
  if (!view.error && !isPressed) {
    patchChildren(main, view.elements.filter(Boolean));
    shownAt = Date.now();
    await Promise.allSettled([...main.querySelectorAll("img")].map((image) => image.decode()));
    if (refreshIndex !== refreshCount) return;
    restoreScroll();
  }
  scheduleRefresh(view.isPartial ? PARTIAL_REFRESH_MILLISECONDS : REFRESH_MILLISECONDS);
}

function scheduleRefresh(delayMilliseconds) {
  clearTimeout(refreshTimer);
  if (!document.hidden) refreshTimer = setTimeout(refreshView, delayMilliseconds);
}

searchForm.onsubmit = (event) => {
  event.preventDefault();
  location.hash = `#/search?${new URLSearchParams({ query: queryInput.value.trim() })}`;
};
signInForm.onsubmit = (event) => {
  event.preventDefault();
  const token = tokenInput.value.trim();
  signInForm.reset();
  if (token.length > MAX_TOKEN_LENGTH) return showSignIn(`A token has at most ${MAX_TOKEN_LENGTH} characters.`);
  sessionStorage.setItem("token", token);
  refreshView();
};
signOutButton.onclick = () => {
  sessionStorage.removeItem("token");
  refreshView();
};
window.onhashchange = () => {
  savePosition();
  openView();
};
window.onpagehide = savePosition;
window.onresize = () => scheduleRefresh(RESIZE_DELAY_MILLISECONDS);
document.onvisibilitychange = refreshView;
openView();
