// Calls the API, builds elements and formats values. Text from the network enters the page only through text nodes.

export const TOKEN_KEY = "mojave-token";

/** @param {string} path @param {AbortSignal} signal */
export function fetchApi(path, signal) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const headers = token ? { "Mojave-Token": token } : { "X-Requested-With": "fetch" };
  // A relative URL would inherit a user and password from the page's URL, which `fetch` refuses.
  return fetch(new URL(path, location.origin + location.pathname), { headers, signal });
}

/** @param {string} id */
export const getElement = (id) => document.getElementById(id);

/** @param {string} tag @param {string} className @param {...(Node | string)} children */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * Leaves equal contents in place, so that a selection survives and a screen reader does not repeat them.
 * @param {string} id @param {(Node | string)[]} children
 */
export function updateChildren(id, children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

/** A narrow table shows each cell under its `data-label`. @param {string} id @param {HTMLElement[][]} rows @param {string} emptyText */
export function renderTable(id, rows, emptyText) {
  const headings = getElement(id).parentElement.querySelectorAll("th");
  for (const cells of rows) {
    for (const [index, cell] of cells.entries()) cell.dataset.label = headings[index].textContent;
  }
  const emptyCell = Object.assign(createElement("td", "muted wide", emptyText), { colSpan: headings.length });
  updateChildren(
    id,
    (rows.length > 0 ? rows : [[emptyCell]]).map((cells) => createElement("tr", "", ...cells)),
  );
}

/** @param {number | string | null} value A string is a decimal integer. @param {string} unit */
export function formatNumber(value, unit = "") {
  if (value === null) return "–";
  return (typeof value === "string" ? BigInt(value) : value).toLocaleString("en-US") + unit;
}

/** @param {number} count @param {string} singular @param {string} plural */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${formatNumber(count)} ${count === 1 ? singular : plural}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), 4);
  return `${Number((byteCount / 1000 ** exponent).toFixed(1))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.round(durationMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** Omits the date if it is today's. @param {number} timeMs */
export function formatTime(timeMs) {
  const time = new Date(timeMs);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString("sv-SE") : time.toLocaleString("sv-SE");
}
