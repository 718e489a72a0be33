// Renders the tiles and the tables of shards, moves and plans.

import {
  createElement,
  formatBytes,
  formatCount,
  formatDuration,
  formatNumber,
  formatTime,
  getElement,
  renderTable,
  updateChildren,
} from "./elements.js";
import { countAnswers, isArchiveLate, isFaulty } from "./status.js";
import { computeScale, createRateChart, createTimeAxis } from "./trend.js";

/** The symbol and CSS class of each state. The symbols differ, so that color is not needed. */
const HEALTH_STYLES = {
  healthy: ["●", "good"],
  waiting: ["◐", "warning"],
  lagging: ["▼", "warning"],
  not_ready: ["↻", "warning"],
  unreachable: ["○", "bad"],
  lying: ["≠", "bad"],
  misbehaving: ["✕", "bad"],
};

const RESULT_CLASSES = { succeeded: "good", rejected: "", refused: "bad" };

/** @param {string} title @param {string} value @param {string} detail @param {string} className */
function createTile(title, value, detail, className = "") {
  return createElement("div", "tile", title, createElement("strong", className, value), detail);
}

/** @param {string} title @param {object | undefined} balance */
function createBalanceTile(title, balance) {
  if (!balance) return createTile(title, "Unknown", "A shard has no quorum or is starting", "warning");
  const total = String(BigInt(balance.held) + BigInt(balance.in_flight));
  if (!balance.is_conserved) {
    return createTile(
      `${title}: NOT conserved`,
      formatNumber(total),
      `Expected ${formatNumber(balance.expected)}`,
      "bad",
    );
  }
  // Shards are read at slightly different times, so a receipt can be seen arriving and not yet leaving.
  const inFlight = balance.in_flight.startsWith("-") ? "0" : balance.in_flight;
  return createTile(`${title}: conserved`, formatNumber(total), `About ${formatNumber(inFlight)} in flight`, "good");
}

/** @param {object[]} shards */
function createArchiveTile(shards) {
  const known = shards.filter((shard) => shard.archived_height !== null && shard.height !== null);
  if (known.length === 0) return createTile("Archive", "Unknown", "No shard answers", "warning");
  const blockCount = known.reduce((sum, shard) => sum + Math.max(shard.height - shard.archived_height, 0), 0);
  const detail = `${formatCount(blockCount, "block")} to store`;
  const isExact = known.every((shard) => shard.is_archive_lag_exact);
  if (!known.some(isArchiveLate))
    return createTile("Archive", isExact ? "Current" : "Checking", detail, isExact ? "good" : "");
  const isEmpty = known.every((shard) => shard.archived_height === 0);
  const lagMs = Math.max(...known.map((shard) => shard.archive_lag_ms));
  return createTile(
    "Archive",
    isEmpty ? "Empty" : `${isExact ? "" : "≥ "}${formatDuration(lagMs)} behind`,
    detail,
    "warning",
  );
}

/** @param {object | null} control */
function createProtocolTile(control) {
  if (!control) return createTile("Protocol", "Unknown", "Shard 0 has no quorum", "warning");
  const detail = `All validators support ${control.supported_protocol_version}`;
  return createTile("Protocol", String(control.protocol_version), detail);
}

/** @param {object} overview */
export function renderResults({ traffic }) {
  const answerCount = countAnswers(traffic);
  const rows = traffic.results.map(({ result, cause, count }) => [
    createElement("td", RESULT_CLASSES[result], result),
    createElement("td", "", cause),
    createElement("td", "number", formatNumber(Number(((1000 * count) / traffic.duration_ms).toPrecision(3)))),
    createElement("td", "number", `${((100 * count) / answerCount).toFixed(1)}%`),
  ]);
  if (answerCount > 0) getElement("result-panel").hidden = false;
  const latencies = `: p50 ${formatNumber(traffic.p50_ms, " ms")}, p99 ${formatNumber(traffic.p99_ms, " ms")}`;
  updateChildren("latencies", traffic.p50_ms === null ? [] : [latencies]);
  renderTable("results", rows, "No recent request");
}

/** @param {object} overview */
export function renderSummary({ shards, control, conservation }) {
  const validators = shards.flatMap((shard) => shard.validators);
  const healthyCount = validators.filter((validator) => !isFaulty(validator)).length;
  const hasRates = shards.some((shard) => shard.entries_per_s !== null);
  const totalRate = shards.reduce((sum, shard) => sum + shard.entries_per_s, 0);
  const latencies = shards.map((shard) => shard.commit_p99_ms).filter((latency) => latency !== null);
  const worstLatency = latencies.length > 0 ? Math.max(...latencies) : null;
  const plannerState = control?.is_planner_paused ? ", planner paused" : "";
  updateChildren("summary", [
    createTile(
      "Entries/s",
      formatNumber(hasRates ? totalRate : null),
      `Worst commit p99 ${formatNumber(worstLatency, " ms")}`,
    ),
    createTile(
      "Healthy validators",
      `${healthyCount} of ${validators.length}`,
      `In ${formatCount(shards.filter((shard) => !shard.is_retired).length, "shard")}`,
      healthyCount === validators.length ? "good" : "warning",
    ),
    control
      ? createTile(
          "Epoch",
          formatNumber(control.epoch),
          `${formatCount(control.moves.length, "bucket")} moving${plannerState}`,
        )
      : createTile("Epoch", "Unknown", "Shard 0 has no quorum", "warning"),
    createProtocolTile(control),
    createArchiveTile(shards),
    createBalanceTile("Money", conservation?.money),
    createBalanceTile("Tickets", conservation?.tickets),
  ]);
}

/** @param {object} validator @param {number} committeeSize */
function describeHealth({ health, lag_blocks, accuser_count, false_reply_count }, committeeSize) {
  const hasLied = false_reply_count > 0 || accuser_count > (committeeSize - 1) / 3;
  const details = {
    unreachable: hasLied ? ", and sent false messages before" : "",
    waiting: " for a quorum",
    not_ready: ": catching up, cut off or out of disk space",
    lagging: ` by ${lag_blocks} blocks`,
    misbehaving: `, say ${accuser_count} peers`,
    lying: `: ${formatCount(false_reply_count, "false reply", "false replies")} to this gateway`,
  };
  return `is ${health.replace("_", " ")}${details[health] ?? ""}`;
}

/** @param {object} overview */
export function renderShards({ shards, history_duration_ms }) {
  const peakRates = shards.map((shard) => Math.max(0, ...shard.rate_history));
  const peakRate = Math.max(...peakRates);
  const [problems, scale] = [[], computeScale(shards)];
  const rows = shards.map((shard, shardIndex) => {
    const symbols = shard.validators.map((validator, index) => {
      const [symbol, className] = HEALTH_STYLES[validator.health];
      const title = `Validator ${shardIndex}-${index} ${describeHealth(validator, shard.validators.length)}`;
      if (validator.health !== "healthy") problems.push(createElement("li", className, `${symbol} ${title}`));
      return Object.assign(createElement("span", `validator ${className}`, symbol), { title, role: "img" });
    });
    const axis = shardIndex === shards.length - 1 ? [createTimeAxis(history_duration_ms)] : [];
    const spareCount = shard.spare_fault_count;
    return [
      createElement("td", "", String(shardIndex)),
      createElement("td", "number", formatNumber(shard.entries_per_s)),
      createElement("td", "", createRateChart(shard.rate_history, scale), ...axis),
      createElement("td", "number", formatNumber(shard.commit_p50_ms, " ms")),
      createElement("td", "number", formatNumber(shard.commit_p99_ms, " ms")),
      shard.height === null
        ? createElement("td", "number bad", "No quorum")
        : createElement("td", "number", formatNumber(shard.height)),
      shard.is_retired
        ? createElement("td", "number", formatNumber(null))
        : createElement("td", spareCount > 0 ? "number" : "number warning", String(spareCount)),
      shard.is_retired ? createElement("td", "wide muted", "Retired") : createElement("td", "wide", ...symbols),
    ];
  });
  renderTable("shards", rows, "");
  const peak = `shard ${peakRates.indexOf(peakRate)} had the peak, ${formatNumber(peakRate)} entries/s`;
  updateChildren("trend-summary", [
    `In the last ${formatDuration(history_duration_ms)}, ${peakRate > 0 ? peak : "no shard had load"}.`,
    peakRate > 0 ? ` Trends are drawn up to ${formatNumber(scale)} entries/s.` : "",
  ]);
  updateChildren("validator-problems", problems);
}

/** @param {object} verdict */
function createPlanCell({ description, routes, load }) {
  const lines = routes.map(
    ({ source, destination, buckets }) => `Shard ${source} → ${destination}: ${buckets.join(", ")}`,
  );
  if (load) {
    const costs = `${formatNumber(load.cost_per_s)} cost/s against a mean of ${formatNumber(load.mean_cost_per_s)}`;
    lines.unshift(`Shard ${load.hottest_shard} was the hottest, at ${costs}`);
  }
  return createElement("td", "wide", description, ...lines.map((line) => createElement("div", "muted", line)));
}

/** The label and CSS class of each outcome of a move. */
const OUTCOME_STYLES = {
  aborted: ["Aborted", "warning"],
  in_progress: ["Moving", ""],
  unknown: ["Ended", "muted"],
  finished: ["Finished", "good"],
};

/** @param {object} verdict */
function createVerdictCell({ rejection, reason, outcomes, is_abort }) {
  if (rejection) return createElement("td", "wide bad", `Rejected (${rejection}): ${reason}`);
  if (is_abort) return createElement("td", "wide warning", "Move aborted");
  const lines = Object.entries(OUTCOME_STYLES).flatMap(([name, [label, className]]) => {
    const buckets = outcomes.filter(({ outcome }) => outcome === name).map(({ bucket }) => bucket);
    const detail = buckets.length < outcomes.length ? `: ${buckets.join(", ")}` : "";
    return buckets.length > 0 ? createElement("div", className, label + detail) : [];
  });
  return lines.length > 0 ? createElement("td", "wide", ...lines) : createElement("td", "wide good", "Accepted");
}

/** @param {object} overview */
export function renderPlans({ control }) {
  if (!control) {
    for (const id of ["moves", "verdicts"]) renderTable(id, [], "Unknown: shard 0 has no quorum.");
    return;
  }
  const moveRows = control.moves.map((move) => [
    createElement("td", "", String(move.id)),
    createElement("td", "", String(move.bucket)),
    createElement("td", "", `${move.source} → ${move.destination}`),
    createElement("td", "", move.phase.replace("_", " ")),
    createElement("td", "number", formatBytes(move.size_bytes)),
    createElement("td", "number", formatDuration(move.age_ms)),
  ]);
  renderTable("moves", moveRows, "No bucket is moving.");
  const verdictRows = control.verdicts.map((verdict) => [
    createElement("td", "wrapped", formatTime(verdict.ledger_time_ms)),
    createElement("td", "", verdict.is_from_operator ? "Operator" : "Planner"),
    createPlanCell(verdict),
    createVerdictCell(verdict),
  ]);
  renderTable("verdicts", verdictRows, "No plan has been submitted.");
}
