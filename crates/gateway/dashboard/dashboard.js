// Polls /v1/overview and renders it. Text from the network enters the page only through text nodes.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 60;
const HEAT_MAP = { columnCount: 128, cellPixels: 10, labelPixels: 44, gapPixels: 8 };
const HEAT_COLORS = [
  [42, 47, 58],
  [107, 58, 125],
  [209, 73, 91],
  [242, 166, 90],
  [255, 243, 176],
];
/** The symbol and CSS class of each state. The symbols differ, so that color is not needed. */
const HEALTH_STYLES = {
  healthy: ["●", "good"],
  unreliable: ["◐", "warning"],
  lagging: ["▼", "warning"],
  recovering: ["↻", "warning"],
  unreachable: ["○", "bad"],
  misbehaving: ["✕", "bad"],
};

/** @type {number[][]} Entries per second, by sample and shard. */
const rateHistory = [];
/** @type {{ x: number, y: number, description: string }[]} Indexed by bucket. */
let bucketCells = [];
/** @type {{ x: number, y: number } | undefined} In canvas pixels. */
let pointer;

/** @param {string} id */
const getElement = (id) => document.getElementById(id);

/** @param {string} tag @param {string} className @param {...(Node | string)} children */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** @param {number | string | null} value A string is a decimal integer. @param {string} unit */
function formatNumber(value, unit = "") {
  if (value === null) return "–";
  return (typeof value === "string" ? BigInt(value) : value).toLocaleString("en-US") + unit;
}

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), 4);
  return `${Number((byteCount / 1000 ** exponent).toFixed(1))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @param {string} id @param {HTMLElement[][]} rows @param {string} emptyText */
function renderTable(id, rows, emptyText) {
  const emptyCell = Object.assign(createElement("td", "muted", emptyText), { colSpan: 7 });
  const rowElements = (rows.length > 0 ? rows : [[emptyCell]]).map((cells) => createElement("tr", "", ...cells));
  getElement(id).replaceChildren(...rowElements);
}

/** @param {string} title @param {string} value @param {string} detail @param {string} className */
function createTile(title, value, detail, className = "") {
  return createElement("div", "tile", title, createElement("strong", className, value), detail);
}

/** @param {string} title @param {object | undefined} balance */
function createBalanceTile(title, balance) {
  if (!balance) return createTile(title, "Unknown", "A shard did not answer", "warning");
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
function renderSummary({ shards, control, conservation }) {
  const validators = shards.flatMap((shard) => shard.validators);
  const healthyCount = validators.filter((validator) => validator.health === "healthy").length;
  const hasRates = shards.some((shard) => shard.entries_per_s !== null);
  const totalRate = shards.reduce((sum, shard) => sum + shard.entries_per_s, 0);
  const latencies = shards.map((shard) => shard.commit_p99_ms).filter((latency) => latency !== null);
  const worstLatency = latencies.length > 0 ? Math.max(...latencies) : null;
  const plannerState = control?.is_planner_paused ? ", planner paused" : "";
  getElement("summary").replaceChildren(
    createTile(
      "Entries/s",
      formatNumber(hasRates ? totalRate : null),
      `Worst commit p99 ${formatNumber(worstLatency, " ms")}`,
    ),
    createTile(
      "Healthy validators",
      `${healthyCount} of ${validators.length}`,
      `In ${shards.length} shards`,
      healthyCount === validators.length ? "good" : "warning",
    ),
    control
      ? createTile("Epoch", formatNumber(control.epoch), `${control.moves.length} moving${plannerState}`)
      : createTile("Epoch", "Unknown", "Shard 0 did not answer", "warning"),
    createBalanceTile("Money", conservation?.money),
    createBalanceTile("Tickets", conservation?.tickets),
  );
}

/** All shards share `peakRate`, so that a hot one stands out. @param {number} shardIndex @param {number} peakRate */
function createRateChart(shardIndex, peakRate) {
  const createSvgElement = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const width = Math.max(rateHistory.length - 1, 1);
  const points = rateHistory.map((rates, index) => `${index},${1 - (rates[shardIndex] ?? 0) / peakRate}`);
  const area = createSvgElement("polygon");
  area.setAttribute("points", `0,1 ${points.join(" ")} ${width},1`);
  const chart = createSvgElement("svg");
  chart.setAttribute("viewBox", `0 0 ${width} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(area);
  return chart;
}

/** @param {object[]} shards */
function renderShards(shards) {
  rateHistory.push(shards.map((shard) => shard.entries_per_s ?? 0));
  rateHistory.splice(0, rateHistory.length - HISTORY_LENGTH);
  const peakRate = rateHistory.flat().reduce((peak, rate) => Math.max(peak, rate), 1);
  const problems = [];
  const rows = shards.map((shard, shardIndex) => {
    const symbols = shard.validators.map(({ health, lag_blocks, accuser_count }, index) => {
      const [symbol, className] = HEALTH_STYLES[health];
      const detail = { lagging: ` by ${lag_blocks} blocks`, misbehaving: `, say ${accuser_count} peers` }[health] ?? "";
      const title = `Validator ${shardIndex}-${index} is ${health}${detail}`;
      if (health !== "healthy") problems.push(createElement("li", className, `${symbol} ${title}`));
      return Object.assign(createElement("span", `validator ${className}`, symbol), { title });
    });
    return [
      createElement("td", "", String(shardIndex)),
      createElement("td", "number", formatNumber(shard.entries_per_s)),
      createElement("td", "", createRateChart(shardIndex, peakRate)),
      createElement("td", "number", formatNumber(shard.commit_p50_ms, " ms")),
      createElement("td", "number", formatNumber(shard.commit_p99_ms, " ms")),
      shard.height === null
        ? createElement("td", "number bad", "No quorum")
        : createElement("td", "number", formatNumber(shard.height)),
      createElement("td", "", ...symbols),
    ];
  });
  renderTable("shards", rows, "");
  getElement("validator-problems").replaceChildren(...problems);
}

/** @param {number} fraction From 0 to 1. */
function getHeatColor(fraction) {
  const position = fraction * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const [low, high] = HEAT_COLORS.slice(index);
  return `rgb(${low.map((channel, i) => Math.round(channel + (high[i] - channel) * (position - index))).join(" ")})`;
}

/** @param {object} control @param {number} shardCount */
function renderHeatMap({ owners, loads, moves, pinned }, shardCount) {
  const { columnCount, cellPixels, labelPixels, gapPixels } = HEAT_MAP;
  const groups = Array.from({ length: shardCount }, () => []);
  for (const [bucket, shard] of owners.entries()) groups[shard].push(bucket);
  const getHeight = (group) => Math.max(Math.ceil(group.length / columnCount), 2) * cellPixels + gapPixels;
  const canvas = getElement("heat-map");
  canvas.width = labelPixels + columnCount * cellPixels + 2;
  canvas.height = groups.reduce((sum, group) => sum + getHeight(group), gapPixels);
  const context = canvas.getContext("2d");
  Object.assign(context, { font: "22px system-ui, sans-serif", textBaseline: "top", textAlign: "right", lineWidth: 2 });
  const peakLoad = Math.max(...loads);
  let top = gapPixels;
  bucketCells = [];
  groups.forEach((group, shard) => {
    context.fillStyle = "#9aa1af";
    context.fillText(String(shard), labelPixels - 8, top);
    group.forEach((bucket, index) => {
      const x = labelPixels + (index % columnCount) * cellPixels;
      const y = top + Math.floor(index / columnCount) * cellPixels;
      context.fillStyle = getHeatColor(Math.sqrt(loads[bucket] / Math.max(peakLoad, 1)));
      context.fillRect(x, y, cellPixels - 1, cellPixels - 1);
      bucketCells[bucket] = {
        x,
        y,
        description: `bucket ${bucket} on shard ${shard}, cost ${formatNumber(loads[bucket])}/s`,
      };
    });
    top += getHeight(group);
  });
  for (const [color, buckets] of [
    ["#e6e8ec", pinned],
    ["#5ccfe6", moves.map((move) => move.bucket)],
  ]) {
    context.strokeStyle = color;
    for (const { x, y } of buckets.map((bucket) => bucketCells[bucket])) {
      context.strokeRect(x - 1, y - 1, cellPixels + 1, cellPixels + 1);
    }
  }
  getElement("peak-load").textContent = `${formatNumber(peakLoad)} cost/s`;
  canvas.dataset.hottest = peakLoad > 0 ? `Hottest: ${bucketCells[loads.indexOf(peakLoad)].description}` : "No load";
  renderBucketDetail();
}

function renderBucketDetail() {
  const isInCell = (offset) => offset >= 0 && offset < HEAT_MAP.cellPixels;
  const cell = pointer && bucketCells.find(({ x, y }) => isInCell(pointer.x - x) && isInCell(pointer.y - y));
  getElement("bucket-detail").textContent = cell
    ? `Selected: ${cell.description}`
    : getElement("heat-map").dataset.hottest;
}

/** @param {object} control */
function renderPlans({ moves, verdicts, ledger_time_ms }) {
  const moveRows = moves.map((move) => [
    createElement("td", "", String(move.id)),
    createElement("td", "", String(move.bucket)),
    createElement("td", "", `${move.source} → ${move.destination}`),
    createElement("td", "", move.phase.replace("_", " ")),
    createElement("td", "number", formatBytes(move.size_bytes)),
    createElement("td", "number", `${((ledger_time_ms - move.started_at_ms) / 1000).toFixed(1)} s`),
  ]);
  renderTable("moves", moveRows, "No bucket is moving.");
  const verdictRows = verdicts.map((verdict) => [
    createElement("td", "", new Date(verdict.ledger_time_ms).toLocaleTimeString("en-GB")),
    createElement("td", "", verdict.is_from_operator ? "Operator" : "Planner"),
    createElement("td", "", verdict.description),
    verdict.rejection
      ? createElement("td", "bad", `Rejected (${verdict.rejection}): ${verdict.reason}`)
      : createElement("td", "good", "Accepted"),
  ]);
  renderTable("verdicts", verdictRows, "No plan has been submitted.");
}

/** @param {boolean} isLive @param {string} text */
function renderConnection(isLive, text) {
  Object.assign(getElement("connection"), { className: isLive ? "good" : "bad", textContent: text });
  document.querySelector("main").classList.toggle("stale", !isLive);
}

async function refreshPage() {
  const response = await fetch("v1/overview", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  const overview = await response.json();
  getElement("network-name").textContent = overview.network_name;
  renderSummary(overview);
  renderShards(overview.shards);
  if (overview.control) {
    renderHeatMap(overview.control, overview.shards.length);
    renderPlans(overview.control);
  } else {
    for (const id of ["moves", "verdicts"]) renderTable(id, [], "Shard 0 did not answer.");
  }
}

getElement("heat-map").addEventListener("pointermove", ({ target, offsetX, offsetY }) => {
  const scale = target.width / target.clientWidth;
  pointer = { x: offsetX * scale, y: offsetY * scale };
  renderBucketDetail();
});
getElement("heat-map").addEventListener("pointerleave", () => {
  pointer = undefined;
  renderBucketDetail();
});

for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  try {
    if (!document.hidden) await refreshPage();
    renderConnection(true, "● Live");
  } catch (error) {
    renderConnection(false, `The gateway does not answer (${error.message}). Retrying.`);
  }
  await interval;
}
