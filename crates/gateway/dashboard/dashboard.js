// Polls /v1/overview, and states at the top whether the figures are current and the network is working.

import { createElement, fetchApi, formatTime, getElement, TOKEN_KEY, updateChildren } from "./elements.js";
import { renderHeatMap } from "./heat-map.js";
import { renderPlans, renderResults, renderShards, renderSummary } from "./panels.js";
import { startSeatMap } from "./seat-map.js";
import { listChecks, listDelays, listProblems, listRisks } from "./status.js";

const POLL_INTERVAL_MS = 1000;
const MIN_FETCH_TIMEOUT_MS = 5000;
const MAX_FETCH_TIMEOUT_MS = 600_000;

/** @type {number | undefined} */
let updatedAtMs;
let fetchTimeoutMs = MIN_FETCH_TIMEOUT_MS;
/** Ends the pause before the next poll. */
let pollNow = () => {};

/** @param {string} label @param {string[]} messages @param {boolean} isCurrent @param {string} className */
function renderStatus(label, messages, isCurrent, className = "bad") {
  const age = isCurrent || !updatedAtMs ? [] : [`The figures below are from ${formatTime(updatedAtMs)}.`];
  for (const id of ["connection", "problems"]) getElement(id).className = className;
  updateChildren("connection", [label]);
  updateChildren(
    "problems",
    [...messages, ...age].map((text) => createElement("div", "", text)),
  );
  document.querySelector("main").classList.toggle("stale", !isCurrent);
}

async function fetchOverview() {
  const startedAt = performance.now();
  const lateTimer = setTimeout(() => renderStatus("The gateway does not answer", [], false), MIN_FETCH_TIMEOUT_MS);
  try {
    const response = await fetchApi("v1/overview", AbortSignal.timeout(fetchTimeoutMs));
    const isJson = response.headers.get("content-type") === "application/json";
    return { status: response.status, body: isJson ? await response.json() : null };
  } finally {
    clearTimeout(lateTimer);
    const doubledDurationMs = Math.ceil(2 * (performance.now() - startedAt));
    fetchTimeoutMs = Math.min(Math.max(doubledDurationMs, MIN_FETCH_TIMEOUT_MS), MAX_FETCH_TIMEOUT_MS);
  }
}

async function refreshPage() {
  const { status, body } = await fetchOverview();
  const needsToken = body?.error?.code === "unauthorized";
  getElement("login").hidden = !needsToken;
  document.querySelector("main").hidden = needsToken;
  if (needsToken) {
    const problems = sessionStorage.getItem(TOKEN_KEY) ? ["The gateway does not accept this token."] : [];
    return renderStatus("Token required", problems, false);
  }
  if (status !== 200) throw new Error(body?.error?.message ?? `HTTP status ${status}`);
  updatedAtMs = Date.now();
  updateChildren("network-name", [body.network_name]);
  for (const render of [renderSummary, renderResults, renderShards, renderHeatMap, renderPlans]) render(body);
  const [problems, delays, risks, checks] = [listProblems, listDelays, listRisks, listChecks].map((list) => list(body));
  if (problems.length > 0) renderStatus("▲ Degraded", [...problems, ...delays, ...risks], true);
  else if (body.traffic.is_overloaded) renderStatus("■ Overloaded", [...delays, ...risks], true);
  else if (risks.length > 0) renderStatus("◆ At risk", risks, true, "warning");
  else if (checks.length > 0) renderStatus("◌ Checking", checks, true, "warning");
  else renderStatus("● Live", [], true, "good");
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  pollNow();
});
document.addEventListener("visibilitychange", () => pollNow());
startSeatMap();

for (;;) {
  const pause = new Promise((resolve) => {
    pollNow = resolve;
    setTimeout(resolve, POLL_INTERVAL_MS);
  });
  try {
    if (document.hidden) renderStatus("Paused", [], false);
    else await refreshPage();
  } catch (error) {
    renderStatus("The gateway does not answer", [`The gateway does not answer (${error.message}). Retrying.`], false);
  }
  await pause;
}
