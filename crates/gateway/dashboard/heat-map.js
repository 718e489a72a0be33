// Draws each bucket's load, and selects a bucket by pointer, tap, arrow keys or number.

import { formatNumber, getElement, updateChildren } from "./elements.js";

const CELL_PIXELS = 7;
const LABEL_PIXELS = 28;
const GAP_PIXELS = 5;
const HEAT_COLORS = [
  [42, 47, 58],
  [107, 58, 125],
  [209, 73, 91],
  [242, 166, 90],
  [255, 243, 176],
];

const canvas = getElement("heat-map");
const bucketInput = getElement("bucket-input");
/** @type {object | undefined} */
let overview;
/** @type {{ bucket: number, x: number, y: number }[]} In reading order, in CSS pixels. */
let cells = [];

const findCell = (bucket) => cells.find((cell) => cell.bucket === bucket);
const getSelectedCell = () => findCell(bucketInput.valueAsNumber);

/** @param {number} fraction From 0 to 1. */
function getHeatColor(fraction) {
  const position = fraction * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const [low, high] = HEAT_COLORS.slice(index);
  return `rgb(${low.map((channel, i) => Math.round(channel + (high[i] - channel) * (position - index))).join(" ")})`;
}

/** Positions `cells`, and returns the top of each shard followed by the total height. */
function layOutCells() {
  const columnCount = Math.max(Math.floor((canvas.clientWidth - LABEL_PIXELS - GAP_PIXELS) / CELL_PIXELS), 1);
  const groups = overview.shards.map(() => []);
  for (const [bucket, shard] of overview.control.owners.entries()) groups[shard].push(bucket);
  const tops = [GAP_PIXELS];
  cells = groups.flatMap((group, shard) => {
    tops.push(tops[shard] + Math.max(Math.ceil(group.length / columnCount), 2) * CELL_PIXELS + GAP_PIXELS);
    return group.map((bucket, index) => ({
      bucket,
      x: LABEL_PIXELS + (index % columnCount) * CELL_PIXELS,
      y: tops[shard] + Math.floor(index / columnCount) * CELL_PIXELS,
    }));
  });
  return tops;
}

/** @param {number} peakLoad */
function drawCells(peakLoad) {
  const { loads, moves, pinned } = overview.control;
  const tops = layOutCells();
  const height = tops.pop();
  const scale = Math.ceil(devicePixelRatio);
  Object.assign(canvas, { width: canvas.clientWidth * scale, height: height * scale });
  const context = canvas.getContext("2d");
  context.scale(scale, scale);
  Object.assign(context, { font: "12px system-ui, sans-serif", textBaseline: "top", textAlign: "right" });
  for (const [shard, top] of tops.entries()) {
    context.fillStyle = overview.shards[shard].height === null ? "#f07178" : "#9aa1af";
    context.fillText(String(shard), LABEL_PIXELS - GAP_PIXELS, top);
  }
  for (const { bucket, x, y } of cells) {
    const isUnknown = loads[bucket] === null;
    const size = isUnknown ? 1 : CELL_PIXELS - 1;
    context.fillStyle = isUnknown ? "#f07178" : getHeatColor(Math.sqrt(loads[bucket] / Math.max(peakLoad, 1)));
    context.fillRect(x, y, size, size);
  }
  for (const [color, margin, buckets] of [
    ["#e6e8ec", 0.5, pinned],
    ["#5ccfe6", 0.5, moves.map((move) => move.bucket)],
    ["#5fbf8f", 2.5, [bucketInput.valueAsNumber]],
  ]) {
    Object.assign(context, { strokeStyle: color, lineWidth: 1.5 });
    const size = CELL_PIXELS - 1 + 2 * margin;
    for (const { x, y } of buckets.map(findCell).filter(Boolean))
      context.strokeRect(x - margin, y - margin, size, size);
  }
}

/** @param {number} bucket */
function describeBucket(bucket) {
  const { owners, loads, moves, pinned } = overview.control;
  const move = moves.find((move) => move.bucket === bucket);
  return [
    `bucket ${bucket} on shard ${owners[bucket]}`,
    loads[bucket] === null ? "cost unknown" : `cost ${formatNumber(loads[bucket])}/s`,
    ...(pinned.includes(bucket) ? ["pinned"] : []),
    ...(move ? [`moving from shard ${move.source} to ${move.destination}`] : []),
  ].join(", ");
}

/** @param {object | undefined} newOverview */
export function renderHeatMap(newOverview = overview) {
  overview = newOverview;
  getElement("buckets").hidden = !overview?.control;
  if (!overview?.control) {
    updateChildren("bucket-detail", overview ? ["Unknown: shard 0 has no quorum."] : []);
    return;
  }
  const { loads } = overview.control;
  const peakLoad = Math.max(...loads);
  drawCells(peakLoad);
  updateChildren("peak-load", [`${formatNumber(peakLoad)} cost/s`]);
  const selected = getSelectedCell();
  const idleText = loads.includes(null) ? "No known load" : "No load";
  const summary = peakLoad > 0 ? `Hottest: ${describeBucket(loads.indexOf(peakLoad))}` : idleText;
  const isInvalid = !selected && (bucketInput.value !== "" || bucketInput.validity.badInput);
  const unselectedText = isInvalid ? `A bucket is a whole number from 0 to ${loads.length - 1}.` : summary;
  getElement("bucket-detail").className = isInvalid ? "bad" : "";
  updateChildren("bucket-detail", [selected ? `Selected: ${describeBucket(selected.bucket)}` : unselectedText]);
}

/** @param {{ bucket: number } | undefined} cell */
function selectCell(cell) {
  bucketInput.value = cell?.bucket ?? "";
  renderHeatMap();
}

/** @param {object[]} candidates @param {number} x @param {number} y */
function findNearestCell(candidates, x, y) {
  // Rows come first, since the last row of a shard can be short.
  const getDistance = (cell) => Math.abs(cell.y - y) * canvas.width + Math.abs(cell.x - x);
  return candidates.reduce(
    (nearest, cell) => (getDistance(cell) < getDistance(nearest) ? cell : nearest),
    candidates[0],
  );
}

/** @param {MouseEvent} event */
function selectPointedCell({ offsetX, offsetY }) {
  selectCell(findNearestCell(cells, offsetX - CELL_PIXELS / 2, offsetY - CELL_PIXELS / 2));
}

/** @param {KeyboardEvent} event */
function handleKey(event) {
  const selected = getSelectedCell();
  const { x, y } = selected ?? { x: 0, y: 0 };
  const findTarget = {
    ArrowLeft: () => cells[cells.indexOf(selected) - 1],
    ArrowRight: () => cells[cells.indexOf(selected) + 1],
    ArrowUp: () =>
      findNearestCell(
        cells.filter((cell) => cell.y < y),
        x,
        y,
      ),
    ArrowDown: () =>
      findNearestCell(
        cells.filter((cell) => cell.y > y),
        x,
        y,
      ),
    Home: () => cells[0],
    End: () => cells.at(-1),
  }[event.key];
  if (event.key === "Escape") selectCell(undefined);
  if (!findTarget) return;
  event.preventDefault();
  selectCell(findTarget() ?? selected ?? cells[0]);
}

// Hovering selects only until a click, a tap or the keyboard has given focus to the map or to the input.
const hasFocus = () => getElement("buckets").matches(":focus-within");
canvas.addEventListener(
  "pointermove",
  (event) => event.pointerType === "mouse" && !hasFocus() && selectPointedCell(event),
);
canvas.addEventListener(
  "pointerleave",
  (event) => event.pointerType === "mouse" && !hasFocus() && selectCell(undefined),
);
canvas.addEventListener("click", selectPointedCell);
canvas.addEventListener("keydown", handleKey);
bucketInput.addEventListener("input", () => renderHeatMap());
addEventListener("resize", () => renderHeatMap());
