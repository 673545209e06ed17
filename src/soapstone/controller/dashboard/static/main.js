// Signs in, selects the view from the URL's fragment, and refreshes it.

import { buildJobView } from "./job.js";
import { buildNodesView } from "./nodes.js";
import { buildEndedView, buildQueueView } from "./queue.js";

const REFRESH_MILLISECONDS = 3000;
const PARTIAL_REFRESH_MILLISECONDS = 200;
const REQUEST_TIMEOUT_MILLISECONDS = 10000;

const [main, errorBanner, signInForm, signOutButton, tokenInput] =
  ["main", "#error", "#sign-in", "#sign-out", "#token"].map((selector) => document.querySelector(selector));
let refreshCount = 0;
let refreshTimer = null;

async function fetchJson(path) {
  const response = await fetch(`api/v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

function buildView() {
  const jobId = location.hash.match(/^#\/jobs\/([\w-]+)$/)?.[1];
  if (jobId) return buildJobView(fetchJson, jobId);
  const beforeId = location.hash.match(/^#\/before\/([\w-]+)$/)?.[1];
  if (beforeId) return buildEndedView(fetchJson, beforeId);
  return location.hash === "#/nodes" ? buildNodesView(fetchJson) : buildQueueView(fetchJson);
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
}

function describeError(error) {
  if (error.status < 500) return error.message;
  return `Not up to date: ${error.message}. Retrying; if another controller is active, open its address.`;
}

/** Shows the current view. The result of an earlier call that is still running is discarded. */
async function refreshView() {
  const refreshIndex = ++refreshCount;
  clearTimeout(refreshTimer);
  if (!sessionStorage.getItem("token")) return showSignIn("");
  signInForm.hidden = true;
  signOutButton.hidden = false;
  const view = await buildView().catch((error) => ({ error }));
  if (refreshIndex !== refreshCount) return;
  if (view.error?.status === 401) return showSignIn(view.error.message);
  showError(view.error ? describeError(view.error) : "");
  // A refresh would clear the text that the user has selected.
  if (!view.error && getSelection().isCollapsed) main.replaceChildren(...view.elements.filter(Boolean));
  const delay = view.isPartial ? PARTIAL_REFRESH_MILLISECONDS : REFRESH_MILLISECONDS;
  if (!document.hidden) refreshTimer = setTimeout(refreshView, delay);
}

signInForm.onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", tokenInput.value.trim());
  signInForm.reset();
  getSelection().removeAllRanges();
  refreshView();
};
signOutButton.onclick = () => {
  sessionStorage.removeItem("token");
  refreshView();
};
window.onhashchange = () => {
  main.replaceChildren();
  refreshView();
};
document.onvisibilitychange = refreshView;
refreshView();
