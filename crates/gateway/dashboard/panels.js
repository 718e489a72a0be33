// Renders the tiles and the tables of shards, moves and plans.

import {
  createElement,
  formatBytes,
  formatCount,
  formatDuration,
  formatNumber,
  formatTime,
  renderTable,
  updateChildren,
} from "./elements.js";

/** What an older block says about a validator is shown with its age. */
const MAX_CURRENT_BLOCK_AGE_MS = 5000;
/** The symbol and CSS class of each state. The symbols differ, so that color is not needed. */
const HEALTH_STYLES = {
  healthy: ["●", "good"],
  unreliable: ["◐", "warning"],
  lagging: ["▼", "warning"],
  recovering: ["↻", "warning"],
  unreachable: ["○", "bad"],
  lying: ["≠", "bad"],
  misbehaving: ["✕", "bad"],
};

/** @param {string} title @param {string} value @param {string} detail @param {string} className */
function createTile(title, value, detail, className = "") {
  return createElement("div", "tile", title, createElement("strong", className, value), detail);
}

/** @param {string} title @param {object | undefined} balance */
function createBalanceTile(title, balance) {
  if (!balance) return createTile(title, "Unknown", "A shard has no quorum", "warning");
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

/** @param {object} overview */
export function renderSummary({ shards, control, conservation }) {
  const validators = shards.flatMap((shard) => shard.validators);
  const healthyCount = validators.filter((validator) => validator.health === "healthy").length;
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
      `In ${formatCount(shards.length, "shard")}`,
      healthyCount === validators.length ? "good" : "warning",
    ),
    control
      ? createTile(
          "Epoch",
          formatNumber(control.epoch),
          `${formatCount(control.moves.length, "bucket")} moving${plannerState}`,
        )
      : createTile("Epoch", "Unknown", "Shard 0 has no quorum", "warning"),
    createBalanceTile("Money", conservation?.money),
    createBalanceTile("Tickets", conservation?.tickets),
  ]);
}

/** All shards share `peakRate`, so that a hot one stands out. @param {number[]} rates @param {number} peakRate */
function createRateChart(rates, peakRate) {
  const createSvgElement = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const width = Math.max(rates.length - 1, 1);
  const points = rates.map((rate, index) => `${index},${1 - rate / peakRate}`);
  const area = createSvgElement("polygon");
  area.setAttribute("points", `0,1 ${points.join(" ")} ${width},1`);
  const chart = Object.assign(createSvgElement("svg"), {
    role: "img",
    ariaLabel: `Peak: ${formatNumber(Math.max(0, ...rates))} entries/s`,
  });
  chart.setAttribute("viewBox", `0 0 ${width} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(area);
  return chart;
}

/** @param {object} validator @param {number | null} blockAgeMs */
function describeHealth({ health, lag_blocks, accuser_count, false_reply_count }, blockAgeMs) {
  if (health === "unreliable" && blockAgeMs > MAX_CURRENT_BLOCK_AGE_MS) {
    return `was unreliable at the last block, ${formatDuration(blockAgeMs)} ago`;
  }
  const details = {
    lagging: ` by ${lag_blocks} blocks`,
    misbehaving: `, say ${accuser_count} peers`,
    lying: `: ${formatCount(false_reply_count, "false reply", "false replies")} to this gateway`,
  };
  return `is ${health}${details[health] ?? ""}`;
}

/** @param {object} overview */
export function renderShards({ shards, history_duration_ms }) {
  const peakRates = shards.map((shard) => Math.max(0, ...shard.rate_history));
  const peakRate = Math.max(...peakRates);
  const problems = [];
  const rows = shards.map((shard, shardIndex) => {
    const symbols = shard.validators.map((validator, index) => {
      const [symbol, className] = HEALTH_STYLES[validator.health];
      const title = `Validator ${shardIndex}-${index} ${describeHealth(validator, shard.block_age_ms)}`;
      if (validator.health !== "healthy") problems.push(createElement("li", className, `${symbol} ${title}`));
      return Object.assign(createElement("span", `validator ${className}`, symbol), { title, role: "img" });
    });
    return [
      createElement("td", "", String(shardIndex)),
      createElement("td", "number", formatNumber(shard.entries_per_s)),
      createElement("td", "", createRateChart(shard.rate_history, Math.max(peakRate, 1))),
      createElement("td", "number", formatNumber(shard.commit_p50_ms, " ms")),
      createElement("td", "number", formatNumber(shard.commit_p99_ms, " ms")),
      shard.height === null
        ? createElement("td", "number bad", "No quorum")
        : createElement("td", "number", formatNumber(shard.height)),
      createElement("td", "wide", ...symbols),
    ];
  });
  renderTable("shards", rows, "");
  const peak = `shard ${peakRates.indexOf(peakRate)} had the peak, ${formatNumber(peakRate)} entries/s`;
  updateChildren("trend-summary", [
    `In the last ${formatDuration(history_duration_ms)}, ${peakRate > 0 ? peak : "no shard had load"}.`,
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
    verdict.rejection
      ? createElement("td", "wide bad", `Rejected (${verdict.rejection}): ${verdict.reason}`)
      : createElement("td", "wide good", "Accepted"),
  ]);
  renderTable("verdicts", verdictRows, "No plan has been submitted.");
}
