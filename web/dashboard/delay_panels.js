/** @import { CityPair, Delays, Site } from "./api.js" */
import { createElement, createRow, formatPercent, getElement } from "../common/dom.js";

const OVER_BUDGET_ROW_COUNT = 14;

/** @type {(pair: CityPair | undefined, budgetMs: number) => HTMLElement} */
function createDelayCell(pair, budgetMs) {
  if (!pair) return createElement("td", {}, "·");
  const cities = `${pair.speaker_city} to ${pair.listener_city}`;
  const title = `${cities}: p99 ${Math.round(pair.p99_ms)} ms, ${pair.sample_count} samples`;
  const cell = createElement("td", { title }, String(Math.round(pair.median_ms)));
  const ratio = pair.median_ms / budgetMs;
  cell.style.background =
    ratio <= 1
      ? `hsl(178 55% ${38 - 20 * ratio}%)`
      : `hsl(${Math.max(35 - 45 * (ratio - 1), 0)} 55% 34%)`;
  return cell;
}

/** @type {(delays: Delays, sites: Site[]) => void} */
export function renderDelayMatrix(delays, sites) {
  const headings = sites.map((site) =>
    createElement("th", { scope: "col" }, createElement("span", {}, site.name)),
  );
  const rows = sites.map((speakerSite) => {
    const pairs = delays.city_pairs.filter((pair) => pair.speaker_city === speakerSite.name);
    const cells = sites
      .map((site) => pairs.find((pair) => pair.listener_city === site.name))
      .map((pair) => createDelayCell(pair, delays.budget_ms));
    const heading = createElement("th", { scope: "row" }, speakerSite.name);
    return createElement("tr", {}, heading, ...cells);
  });
  const headingRow = createElement("tr", {}, createElement("th"), ...headings);
  const table = getElement("#delays table");
  table.style.setProperty("--site-count", String(sites.length));
  table.replaceChildren(headingRow, ...rows);
}

/**
 * Lists first the city pairs where another placement would help the most listeners.
 * @param {Delays} delays
 */
export function renderOverBudgetPairs(delays) {
  /** @type {(pair: CityPair) => number} */
  const getPriority = (pair) =>
    pair.share_percent * (1000 * pair.placement_percent + pair.physics_percent);
  const rows = delays.city_pairs
    .filter((pair) => getPriority(pair) > 0)
    .sort((a, b) => getPriority(b) - getPriority(a))
    .slice(0, OVER_BUDGET_ROW_COUNT)
    .map((pair) =>
      createRow(
        pair.speaker_city,
        pair.listener_city,
        formatPercent(pair.placement_percent),
        formatPercent(pair.physics_percent),
        String(Math.round(pair.p99_ms)),
      ),
    );
  getElement("#over-budget tbody").replaceChildren(...rows);
}
