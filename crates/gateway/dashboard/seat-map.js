// Follows the availability of the event in the page's fragment, and draws each seat.

import { createElement, fetchApi, formatNumber, getElement, updateChildren } from "./elements.js";

/** Indexed by a seat's two bits. Each has a color in the style sheet. */
const STATES = ["available", "held", "sold", "withdrawn"];
const MAX_CELL_PIXELS = 14;
const TARGET_HEIGHT_PIXELS = 320;
/** It polls, since a stream would hold one of the six HTTP/1.1 connections that all tabs of a browser share. */
const POLL_INTERVAL_MS = 500;
/** The map is marked as outdated once a poll takes this long. */
const LATE_TIMEOUT_MS = 5000;
const FETCH_TIMEOUT_MS = 60_000;

const canvas = getElement("seat-map");
/** Each range has the index of its first seat in `states`, which has one byte per seat. */
let map = { ranges: [], states: new Uint8Array() };
let grid = { columnCount: 1, cellPixels: 1 };
let controller = new AbortController();
/** @type {number | undefined} */
let selectedSeat;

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

function renderSelectedSeat() {
  const range = map.ranges.find(
    ({ first_seat, seat_count }) => selectedSeat >= first_seat && selectedSeat < first_seat + seat_count,
  );
  if (!range) return updateChildren("seat-detail", []);
  const state = STATES[map.states[range.startIndex + selectedSeat - range.first_seat]];
  updateChildren("seat-detail", [`Seat ${selectedSeat}: ${state}, face price ${formatNumber(range.terms.face_price)}`]);
}

/** @param {object[]} pages The first one has each seat's state, and the others only counts. */
function renderPages(pages) {
  const [first] = pages;
  getElement("seats").hidden = false;
  if (!first.tag || first.tag !== map.tag) {
    applySnapshot(first);
    drawSeats();
  }
  renderSelectedSeat();
  const countSeats = (state) => pages.reduce((sum, { counts }) => sum + counts[state], 0);
  const createKey = (state) => createElement("span", `key ${state}`, `${formatNumber(countSeats(state))} ${state}`);
  updateChildren("seat-counts", STATES.map(createKey));
  const notes = [
    `Height ${formatNumber(first.height)} of shard ${first.shard}, ${formatNumber(first.age_ms)} ms old`,
    ...(first.is_cancelled ? ["the event is cancelled"] : []),
    ...(pages.length > 1 ? [`only the first ${formatNumber(map.states.length)} seats are drawn`] : []),
  ];
  renderStatus(notes.join("; "), true);
}

/** @param {string} name @param {number} page @param {AbortSignal} signal */
async function fetchPage(name, page, signal) {
  const path = `v1/events/${name}/availability${page > 0 ? "/counts" : ""}?page=${page}&max_age_ms=${POLL_INTERVAL_MS}`;
  const response = await fetchApi(path, AbortSignal.any([signal, AbortSignal.timeout(FETCH_TIMEOUT_MS)]));
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return { ...body, tag: response.headers.get("etag") };
}

/** @param {string} name @param {AbortSignal} signal */
async function refreshSeats(name, signal) {
  const lateTimer = setTimeout(() => renderStatus("Not live: the gateway sends no updates", false), LATE_TIMEOUT_MS);
  try {
    const pages = [await fetchPage(name, 0, signal)];
    while (pages.length < pages[0].page_count) pages.push(await fetchPage(name, pages.length, signal));
    signal.throwIfAborted();
    renderPages(pages);
  } catch (error) {
    if (!signal.aborted) renderStatus(`Not live: ${error.message}`, false);
  } finally {
    clearTimeout(lateTimer);
  }
}

async function followEvent() {
  controller.abort();
  controller = new AbortController();
  const [{ signal }, name] = [controller, location.hash.match(/^#event=([0-9a-fA-F]{32}\/\d+)$/)?.[1]];
  getElement("seats").hidden = true;
  getElement("event-input").value = name ?? "";
  [map.tag, selectedSeat] = [];
  renderStatus(name ? "Connecting…" : "", true);
  while (name && !document.hidden && !signal.aborted) {
    await refreshSeats(name, signal);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

/** @param {PointerEvent} event */
function selectSeat({ offsetX, offsetY }) {
  const [column, row] = [offsetX, offsetY].map((pixels) => Math.floor(pixels / grid.cellPixels));
  const index = row * grid.columnCount + column;
  const range = map.ranges.findLast((range) => range.startIndex <= index);
  if (!range || column >= grid.columnCount || index >= map.states.length) return;
  selectedSeat = range.first_seat + index - range.startIndex;
  renderSelectedSeat();
}

export function startSeatMap() {
  getElement("event-form").addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = `event=${getElement("event-input").value.trim()}`;
  });
  for (const type of ["pointermove", "pointerdown"]) canvas.addEventListener(type, selectSeat);
  window.addEventListener("resize", drawSeats);
  window.addEventListener("hashchange", followEvent);
  document.addEventListener("visibilitychange", followEvent);
  followEvent();
}
