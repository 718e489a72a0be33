// Draws each shard's recent rate, on one scale and one time axis.

import { createElement, formatDuration, formatNumber } from "./elements.js";

/** The scale leaves out the highest tenth of a shard's points, such as the spike after an outage. */
const SCALE_QUANTILE = 0.9;
const SCALE_HEADROOM = 1.25;

/** Returns the rate at the top of every chart. Higher rates are cut off. @param {object[]} shards */
export function computeScale(shards) {
  const usualRates = shards.map(({ rate_history }) => {
    const rates = rate_history.filter((rate) => rate > 0).sort((left, right) => left - right);
    return rates[Math.floor((rates.length - 1) * SCALE_QUANTILE)] ?? 0;
  });
  return Math.max(Math.ceil(SCALE_HEADROOM * Math.max(...usualRates)), 1);
}

/** @param {number[]} rates @param {number} scale */
export function createRateChart(rates, scale) {
  const createSvgElement = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const width = Math.max(rates.length - 1, 1);
  const points = rates.map((rate, index) => `${index},${1 - Math.min(rate / scale, 1)}`);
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

/** @param {number} durationMs */
export function createTimeAxis(durationMs) {
  const labels = [`−${formatDuration(durationMs)}`, "now"];
  return createElement("div", "axis", ...labels.map((label) => createElement("span", "", label)));
}
