const SITE_COLORS = [
  "#4cc9f0",
  "#f9c74f",
  "#5b8cff",
  "#52d68a",
  "#f472b6",
  "#b388ff",
  "#2ec4b6",
  "#c9a27e",
  "#ff9f43",
  "#c5e063",
  "#e76f6f",
  "#a5b8d9",
];
const NO_SITE_COLOR = "#6b7280";
const GOLDEN_ANGLE_DEGREES = 137.5;
const MAX_LOG_ENTRY_COUNT = 100;

/** @param {number | null} siteId Null if no site serves the player. */
export function getSiteColor(siteId) {
  if (siteId === null) return NO_SITE_COLOR;
  return SITE_COLORS[siteId] ?? `hsl(${siteId * GOLDEN_ANGLE_DEGREES} 55% 50%)`;
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number} percent */
export function formatPercent(percent) {
  return `${percent.toFixed(percent > 0 && percent < 10 ? 1 : 0)}%`;
}

/** @param {string} selector */
export function getElement(selector) {
  const element = document.querySelector(selector);
  if (!(element instanceof HTMLElement)) throw new Error(`no element matches ${selector}`);
  return element;
}

/**
 * Strings in `children` become text nodes, so they are never parsed as markup.
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @param {(Node | string)[]} cells */
export function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** @param {{id: number, name: string}} site */
export function createSiteLabel(site) {
  const swatch = createElement("span", { class: "swatch" });
  swatch.style.background = getSiteColor(site.id);
  return createElement("span", {}, swatch, site.name);
}

/** @param {number} fraction The bar's share of its parent's height. */
export function createBar(fraction) {
  const bar = createElement("div");
  bar.style.height = `${100 * Math.min(fraction, 1)}%`;
  return bar;
}

/** Fills the page header. @param {Record<string, string>} figures */
export function renderFigures(figures) {
  getElement("#summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

/** @type {(unixMilliseconds: number, text: string) => HTMLElement} */
export function createLogEntry(unixMilliseconds, text) {
  const time = createElement("time", {}, new Date(unixMilliseconds).toLocaleTimeString());
  return createElement("li", {}, time, text);
}

/** Returns the new entry. @type {(list: HTMLElement, text: string) => HTMLElement} */
export function prependLogEntry(list, text) {
  const entry = createLogEntry(Date.now(), text);
  list.prepend(entry);
  list.children[MAX_LOG_ENTRY_COUNT]?.remove();
  return entry;
}
