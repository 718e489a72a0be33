// Follows the availability of the event in the page's fragment, and draws each seat.

import { createElement, fetchApi, formatNumber, getElement, updateChildren } from "./elements.js";

/** Indexed by a seat's two bits. Each has a color in the style sheet. */
const STATES = ["available", "held", "sold", "withdrawn"];
const MAX_CELL_PIXELS = 14;
const TARGET_HEIGHT_PIXELS = 320;
const RETRY_DELAY_MS = 1000;
/** The gateway sends an event at least once a second. */
const SILENCE_TIMEOUT_MS = 5000;

const canvas = getElement("seat-map");
/** Each range has the index of its first seat in `states`, which has one byte per seat. */
let map = { ranges: [], states: new Uint8Array() };
let grid = { columnCount: 1, cellPixels: 1 };
let controller = new AbortController();

function applySnapshot(snapshot) {
  const states = new Uint8Array(snapshot.ranges.reduce((sum, range) => sum + range.seat_count, 0));
  let startIndex = 0;
  for (const range of snapshot.ranges) {
    const bytes = atob(range.states);
    for (let offset = 0; offset < range.seat_count; offset++) {
      states[startIndex + offset] = (bytes.charCodeAt(offset >> 2) >> (2 * (offset & 3))) & 3;
    }
    range.startIndex = startIndex;
    startIndex += range.seat_count;
  }
  map = { ...snapshot, states };
}

function applyDelta({ changes, counts }) {
  map.counts = counts;
  for (const [bits, state] of STATES.entries()) {
    for (const seat of changes[state]) {
      const range = map.ranges.findLast((range) => range.first_seat <= seat);
      map.states[range.startIndex + seat - range.first_seat] = bits;
    }
  }
}

function drawSeats() {
  const [{ states }, width] = [map, Math.floor(canvas.clientWidth)];
  if (width === 0 || states.length === 0) return;
  const fittingPixels = Math.floor(Math.sqrt((width * TARGET_HEIGHT_PIXELS) / states.length));
  const cellPixels = Math.min(Math.max(fittingPixels, 1), MAX_CELL_PIXELS);
  const columnCount = Math.floor(width / cellPixels);
  grid = { columnCount, cellPixels };
  Object.assign(canvas, { width, height: Math.ceil(states.length / columnCount) * cellPixels });
  const [context, style] = [canvas.getContext("2d"), getComputedStyle(canvas)];
  const colors = STATES.map((state) => style.getPropertyValue(`--${state}`));
  const gapPixels = cellPixels > 3 ? 1 : 0;
  // Without gaps, a run of equal seats in one row is one rectangle.
  for (let start = 0, end = 1; start < states.length; start = end++) {
    while (gapPixels === 0 && end % columnCount !== 0 && states[end] === states[start]) end++;
    context.fillStyle = colors[states[start]];
    const [x, y] = [(start % columnCount) * cellPixels, Math.floor(start / columnCount) * cellPixels];
    context.fillRect(x, y, (end - start) * cellPixels - gapPixels, cellPixels - gapPixels);
  }
}

/** @param {string} text @param {boolean} isCurrent */
function renderStatus(text, isCurrent) {
  updateChildren("seat-status", [text]);
  getElement("seats").classList.toggle("stale", !isCurrent);
}

function handleEvent(event) {
  if (event.type === "error") throw new Error(event.error.message);
  if (event.type === "snapshot") applySnapshot(event);
  if (event.type === "delta") applyDelta(event);
  getElement("seats").hidden = false;
  if (event.type !== "heartbeat") drawSeats();
  const createKey = (state) => createElement("span", `key ${state}`, `${formatNumber(map.counts[state])} ${state}`);
  updateChildren("seat-counts", STATES.map(createKey));
  const notes = [
    `Height ${formatNumber(event.height)} of shard ${event.shard}, ${formatNumber(event.age_ms)} ms old`,
    ...(map.is_cancelled ? ["the event is cancelled"] : []),
    ...(map.page_count > 1 ? [`only the first ${formatNumber(map.states.length)} seats are shown`] : []),
  ];
  renderStatus(notes.join("; "), true);
}

/** `EventSource` cannot send the token. @param {string} name @param {AbortSignal} signal */
async function readStream(name, signal) {
  const response = await fetchApi(`v1/events/${name}/availability/stream`, signal);
  if (!response.ok) throw new Error((await response.json()).error.message);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let text = ""; ;) {
    const timer = setTimeout(() => reader.cancel(), SILENCE_TIMEOUT_MS);
    const { value, done } = await reader.read().finally(() => clearTimeout(timer));
    if (done) throw new Error("the gateway sends no updates");
    const events = (text + value).split("\n\n");
    text = events.pop();
    for (const event of events) handleEvent(JSON.parse(event.slice("data: ".length)));
  }
}

async function followEvent() {
  controller.abort();
  controller = new AbortController();
  const [{ signal }, name] = [controller, location.hash.match(/^#event=([0-9a-fA-F]{32}\/\d+)$/)?.[1]];
  getElement("seats").hidden = true;
  getElement("event-input").value = name ?? "";
  updateChildren("seat-detail", []);
  renderStatus(name ? "Connecting…" : "", true);
  while (name && !document.hidden && !signal.aborted) {
    await readStream(name, signal).catch(
      (error) => signal.aborted || renderStatus(`Not live: ${error.message}`, false),
    );
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

/** @param {PointerEvent} event */
function describeSeat({ offsetX, offsetY }) {
  const [column, row] = [offsetX, offsetY].map((pixels) => Math.floor(pixels / grid.cellPixels));
  const index = row * grid.columnCount + column;
  const range = map.ranges.findLast((range) => range.startIndex <= index);
  if (!range || column >= grid.columnCount || index >= map.states.length) return;
  const [seat, price] = [range.first_seat + index - range.startIndex, formatNumber(range.terms.face_price)];
  updateChildren("seat-detail", [`Seat ${seat}: ${STATES[map.states[index]]}, face price ${price}`]);
}

export function startSeatMap() {
  getElement("event-form").addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = `event=${getElement("event-input").value.trim()}`;
  });
  for (const type of ["pointermove", "pointerdown"]) canvas.addEventListener(type, describeSeat);
  window.addEventListener("resize", drawSeats);
  window.addEventListener("hashchange", followEvent);
  document.addEventListener("visibilitychange", followEvent);
  followEvent();
}
