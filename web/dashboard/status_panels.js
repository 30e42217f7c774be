/** @import { Delays, LocaleMap, Mixer, Site, Status } from "./api.js" */
import {
  createBar,
  createElement,
  createRow,
  createSiteLabel,
  formatCount,
  formatPercent,
  getElement,
  getSiteColor,
  renderFigures,
} from "../common/dom.js";

/** @type {(status: Status, map: LocaleMap, delays: Delays) => void} */
export function renderSummary(status, map, delays) {
  const availableCount = status.mixers.filter((mixer) => mixer.health === "available").length;
  renderFigures({
    Listeners: formatCount(status.listener_count),
    "Available mixers": `${availableCount} / ${status.mixers.length}`,
    Locales: formatCount(map.locale_count),
    [`Over ${delays.budget_ms} ms, avoidable`]: formatPercent(delays.total.placement_percent),
    [`Over ${delays.budget_ms} ms, too far apart`]: formatPercent(delays.total.physics_percent),
    Policy: status.policy,
    "Placement time, p99": `${Math.ceil(status.solve_p99_ms)} ms`,
    "Map version": formatCount(status.epoch),
    Leader: `controller ${status.leader}`,
  });
}

export function clearSummary() {
  for (const figure of document.querySelectorAll("#summary dd")) figure.textContent = "unknown";
}

/** @type {(mixer: Mixer, site: Site) => HTMLElement} */
function createMixerBar(mixer, site) {
  const bar = createBar(mixer.listener_count / mixer.capacity);
  bar.style.background = getSiteColor(site.id);
  const load = `${formatCount(mixer.listener_count)} of ${formatCount(mixer.capacity)} listeners`;
  const title = `Mixer ${mixer.id}: ${mixer.health}, ${load}`;
  return createElement("div", { class: "mixer", "data-health": mixer.health, title }, bar);
}

/** @type {(status: Status, sites: Site[]) => void} */
export function renderSites(status, sites) {
  const rows = sites.map((site) => {
    const mixers = status.mixers.filter((mixer) => mixer.site === site.name);
    return createRow(
      createSiteLabel(site),
      createElement(
        "div",
        { class: "mixers" },
        ...mixers.map((mixer) => createMixerBar(mixer, site)),
      ),
      formatCount(mixers.reduce((sum, mixer) => sum + mixer.listener_count, 0)),
      formatPercent(100 * Math.max(0, ...mixers.map((mixer) => mixer.utilization))),
      formatCount(mixers.reduce((sum, mixer) => sum + mixer.failover_count, 0)),
    );
  });
  getElement("#sites tbody").replaceChildren(...rows);
}
